package rulebook;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * Keeps to the first replica that serves. One that fails is shunned until it says that it is ready.
 *
 * <p>Threads share it without a lock, since a lost update costs at most a probe or a try. Times are in nanoseconds.
 */
final class Cluster {
    // A try waits four times the usual latency, within these bounds, and twice as long after each silent one.
    static final long MOST_PATIENCE = Duration.ofSeconds(8).toNanos();
    private static final long LEAST_PATIENCE = Duration.ofMillis(250).toNanos();
    private static final long PROBE_EVERY = Duration.ofSeconds(1).toNanos();
    private static final Pattern LOOPBACK = Pattern.compile("localhost|127(\\.\\d+){3}|\\[::1]");

    final List<Replica> replicas = new ArrayList<>();
    volatile boolean closed;

    private volatile long latency = LEAST_PATIENCE;

    Cluster(ClientOptions options) throws IOException {
        SSLContext tls = options.folder == null ? null : Credentials.load(options.folder);
        HttpClient.Builder builder = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .connectTimeout(Duration.ofNanos(MOST_PATIENCE));
        HttpClient http = (tls == null ? builder : builder.sslContext(tls)).build();
        String scheme = tls == null ? "http" : "https";
        options.addresses.forEach(address -> replicas.add(new Replica(http, scheme, address, "")));
        if (replicas.isEmpty() && options.folder != null) {
            Map<String, Object> file = Json.parse(Files.readString(options.folder.resolve("cluster.json")));
            Stream.concat(Json.objects(file, "replicas").stream(), Json.objects(file, "observers").stream())
                    .filter(member -> !Json.text(member, "stage").equals("removed"))
                    .forEach(member -> replicas.add(new Replica(http, scheme, Json.text(member, "client"), Json.text(member, "site"))));
        }
        if (replicas.isEmpty()) {
            throw new IllegalArgumentException("give a folder of credentials, or the addresses of a dev cluster");
        }
        if (tls == null && !replicas.stream().allMatch(replica -> LOOPBACK.matcher(replica.base.getHost()).matches())) {
            throw new IllegalArgumentException("a cluster beyond this machine needs a folder with ca.pem, cert.pem and key.pem");
        }
        if (options.site != null && replicas.stream().noneMatch(replica -> replica.site.equals(options.site))) {
            throw new IllegalArgumentException("no replica is at the site " + options.site);
        }
        Collections.shuffle(replicas);
        replicas.sort(Comparator.comparing(replica -> !replica.site.equals(options.site)));
    }

    Replica choose() {
        long now = System.nanoTime();
        for (Replica replica : replicas) {
            Long shunnedAt = replica.shunnedAt;
            if (shunnedAt == null) {
                return replica;
            }
            if (Math.min(now - shunnedAt, now - replica.probedAt) > PROBE_EVERY) {
                replica.probedAt = now;
                var prober = new Thread(() -> probe(replica), "rulebook-probe");
                prober.setDaemon(true);
                prober.start();
            }
        }
        return byPromise().get(0);
    }

    /** Returns the replicas that serve, and then those that failed longest ago. */
    List<Replica> byPromise() {
        var shunnedAt = new HashMap<Replica, Long>(); // which stands still during the sort
        replicas.forEach(replica -> shunnedAt.put(replica, replica.shunnedAt));
        return replicas.stream().sorted(Comparator.comparing(shunnedAt::get, Comparator.nullsFirst(Long::compare))).toList();
    }

    long patience() {
        return Math.min(Math.max(4 * latency, LEAST_PATIENCE), MOST_PATIENCE);
    }

    void served(Replica replica, long took) {
        replica.shunnedAt = null;
        latency += (took - latency) / 8;
    }

    /** Returns how long to pause after so many failures in a row. */
    static long backoff(int failures) {
        long longest = TimeUnit.MILLISECONDS.toNanos(Math.min(5L << Math.min(failures, 8), 1000));
        return ThreadLocalRandom.current().nextLong(longest / 2, longest);
    }

    private static void probe(Replica replica) {
        try (Exchange exchange = replica.get("/readyz")) {
            exchange.json(System.nanoTime() + PROBE_EVERY);
            replica.shunnedAt = null;
        } catch (Setback stillUnready) {
            replica.probedAt = System.nanoTime();
        }
    }
}
