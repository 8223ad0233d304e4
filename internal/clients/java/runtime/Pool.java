package rulebook;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;

/** The connections to all replicas. HttpClient cannot drop its idle ones, so it is replaced when they seem to be dead. */
final class Pool {
    static final ExecutorService THREADS = Executors.newCachedThreadPool(work -> {
        var thread = new Thread(work, "rulebook-worker");
        thread.setDaemon(true);
        return thread;
    });

    private final SSLContext tls; // or null
    private Generation current;

    Pool(SSLContext tls) {
        this.tls = tls;
        this.current = new Generation(tls);
    }

    /** Returns the connections for a request, which must leave them when it ends. */
    synchronized Generation enter() {
        current.enter();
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
        Long heardAt = used.heardAt.get(replica);
        if (heardAt != null && heardAt - began < 0) {
            replace(used);
        }
    }

    synchronized void replace(Generation used) {
        if (used == current) {
            current = new Generation(tls);
            used.leave();
        }
    }
}
