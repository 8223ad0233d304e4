package rulebook;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.util.Map;
import java.util.Set;

/** One replica, and how it has served. Times are those of System.nanoTime. */
final class Replica {
    private static final Set<String> OUTCOMES = Set.of("ok", "declined", "failed");

    final String address;
    final String site;
    final URI base;
    /** When it last failed, or null if it has served since. */
    volatile Long shunnedAt;
    volatile long probedAt = System.nanoTime();

    private final HttpClient http;

    Replica(HttpClient http, String scheme, String address, String site) {
        this.http = http;
        this.address = address;
        this.site = site;
        this.base = URI.create(scheme + "://" + address);
        if (!address.equals(base.getHost() + ":" + base.getPort()) || base.getPort() < 1 || base.getPort() > 0xffff) {
            throw new IllegalArgumentException("a replica's address is HOST:PORT, not " + address);
        }
    }

    /** Returns the answer to a call. The key may be null. */
    Map<String, Object> post(String path, Key key, byte[] body, long deadline) throws Setback {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(base + path));
        try (var exchange = new Exchange(http, address, key == null ? request : request.headers(key.headers()), body)) {
            Map<String, Object> answer = exchange.json(deadline);
            if (!OUTCOMES.contains(String.valueOf(answer.get("outcome")))) {
                throw exchange.broken(new IllegalArgumentException("the outcome is none that this client knows"));
            }
            return answer;
        }
    }

    Exchange get(String path) {
        return new Exchange(http, address, HttpRequest.newBuilder(URI.create(base + path)), null);
    }
}
