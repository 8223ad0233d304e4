package rulebook;

import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.net.ssl.SSLContext;

/**
 * One HttpClient, which ends when its pool and its last request have left it.
 *
 * <p>That of Java 17 has no close method, but closes its connections when its selector thread is interrupted.
 */
final class Generation {
    final HttpClient http;
    /** When each replica last answered through it. */
    final Map<Replica, Long> heardAt = new ConcurrentHashMap<>();
    /** When each replica first said that it was out of service. */
    final Map<Replica, Long> refusingSince = new ConcurrentHashMap<>();

    private final AtomicReference<Thread> selector = new AtomicReference<>();
    private final AtomicInteger users = new AtomicInteger(1); // The first is the pool.

    Generation(SSLContext tls) {
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .executor(noting(selector))
                .connectTimeout(Duration.ofNanos(Cluster.MOST_PATIENCE));
        http = (tls == null ? builder : builder.sslContext(tls)).build();
    }

    void enter() {
        users.incrementAndGet();
    }

    void leave() {
        if (users.decrementAndGet() == 0 && selector.get() != null) {
            selector.get().interrupt();
        }
    }

    /** The selector shows itself by handing work on. This is static, or that thread would keep its own client from the collector. */
    private static Executor noting(AtomicReference<Thread> selector) {
        return work -> {
            if (selector.get() == null && Thread.currentThread().getName().endsWith("-SelectorManager")) {
                selector.set(Thread.currentThread());
            }
            Pool.THREADS.execute(work);
        };
    }
}
