package rulebook;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;

/** The connections to all replicas. HttpClient cannot drop its idle ones, so it is replaced when they seem to be dead. */
final class Pool {
    /** One HttpClient, when each replica last answered through it, and when each first said that it was out of service. */
    record Generation(HttpClient http, Map<Replica, Long> heardAt, Map<Replica, Long> refusingSince) {}

    private final SSLContext tls; // or null
    private volatile Generation current;

    Pool(SSLContext tls) {
        this.tls = tls;
        this.current = fresh();
    }

    Generation current() {
        return current;
    }

    URI base(String host, int port) {
        try {
            return new URI(tls == null ? "http" : "https", null, host, port, null, null, null);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(e);
        }
    }

    /** Starts afresh if a replica may have idle connections, and none has brought an answer since a request began. */
    void failed(Generation used, Replica replica, long began) {
        Long heardAt = used.heardAt().get(replica);
        if (heardAt != null && heardAt - began < 0) {
            replace(used);
        }
    }

    synchronized void replace(Generation used) {
        if (used == current) {
            current = fresh();
        }
    }

    private Generation fresh() {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(Duration.ofNanos(Cluster.MOST_PATIENCE));
        HttpClient http = (tls == null ? builder : builder.sslContext(tls)).build();
        return new Generation(http, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }
}
