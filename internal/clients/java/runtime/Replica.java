package rulebook;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One replica, and how it has served. Times are those of System.nanoTime. */
final class Replica {
    private static final Set<String> OUTCOMES = Set.of("ok", "declined", "failed");
    /** An address with no site may be a balancer's. If it gives these refusals for so long, a new connection may fare better. */
    private static final Set<String> OUT_OF_SERVICE = Set.of("no_majority", "joining", "halted", "relay_revoked");
    private static final long RECONNECT_AFTER = Duration.ofSeconds(2).toNanos();
    private static final Pattern ADDRESS = Pattern.compile("(\\[[\\p{XDigit}:.]+]|[\\w.-]+):(\\d{1,5})");

    final String address;
    final String site;
    final String hostName;
    volatile boolean observer;
    /** When it last failed, or null if it has served since. */
    volatile Long shunnedAt;
    /** When a try began that was cut short, or null if it has served since. */
    volatile Long silentSince;
    volatile long probedAt = System.nanoTime();

    private final Pool pool;
    private final Host host;
    private final int port;

    Replica(Pool pool, String address, String site, boolean observer) {
        Matcher parts = ADDRESS.matcher(address);
        this.port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
        if (port < 1 || port > 0xffff) {
            throw new IllegalArgumentException("a replica's address is HOST:PORT, not " + address);
        }
        this.pool = pool;
        this.address = address;
        this.site = site;
        this.observer = observer;
        this.hostName = parts.group(1);
        this.host = new Host(hostName, port);
    }

    /** Returns the answer to a request. Silence counts only if the try is fair. */
    Map<String, Object> ask(Request request, long deadline, boolean fair) throws Setback {
        var route = new Route();
        try (var exchange = new Exchange(route, request, fair)) {
            Map<String, Object> answer = exchange.json(deadline);
            if (request.body() != null && !OUTCOMES.contains(String.valueOf(answer.get("outcome")))) {
                throw exchange.broken(new IllegalArgumentException("the outcome is none that this client knows"));
            }
            return answer;
        } catch (Setback setback) {
            if (site.isEmpty() && OUT_OF_SERVICE.contains(setback.code)) {
                route.outOfService();
            }
            throw setback;
        }
    }

    Exchange get(String path) {
        return new Exchange(new Route(), Request.get(path), true);
    }

    void served() {
        shunnedAt = null;
        silentSince = null;
    }

    /** The way that one request takes. */
    final class Route {
        private final long began = System.nanoTime();
        private final Generation connections = pool.enter();
        private final CompletableFuture<String> choice = host.address();
        private final AtomicBoolean left = new AtomicBoolean();

        String address() {
            return address;
        }

        HttpClient http() {
            return connections.http;
        }

        CompletableFuture<URI> uri(String path) {
            return choice.thenApply(chosen -> URI.create(pool.base(chosen, port) + path));
        }

        void answered() {
            connections.heardAt.put(Replica.this, System.nanoTime());
        }

        void outOfService() {
            long now = System.nanoTime();
            if (now - connections.refusingSince.computeIfAbsent(Replica.this, replica -> now) >= RECONNECT_AFTER) {
                host.failed(choice);
                pool.replace(connections);
            }
        }

        void failed() {
            host.failed(choice);
            pool.failed(connections, Replica.this, began);
        }

        void leave() {
            if (!left.getAndSet(true)) {
                connections.leave();
            }
        }
    }
}
