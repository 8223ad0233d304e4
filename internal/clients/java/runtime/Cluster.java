package rulebook;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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
        var pool = new Pool(tls);
        options.addresses.forEach(address -> replicas.add(new Replica(pool, address, "", false)));
        if (replicas.isEmpty() && options.folder != null) {
            Map<String, Object> file = Json.parse(Files.readString(options.folder.resolve("cluster.json")));
            for (String role : List.of("replicas", "observers")) {
                Json.objects(file, role).stream()
                        .filter(member -> !Json.text(member, "stage").equals("removed"))
                        .map(member -> new Replica(pool, Json.text(member, "client"), Json.text(member, "site"), role.equals("observers")))
                        .forEach(replicas::add);
            }
        }
        if (replicas.isEmpty()) {
            throw new IllegalArgumentException("give a folder of credentials, or the addresses of a dev cluster");
        }
        if (tls == null && !replicas.stream().allMatch(replica -> LOOPBACK.matcher(replica.hostName).matches())) {
            throw new IllegalArgumentException("a cluster beyond this machine needs a folder with ca.pem, cert.pem and key.pem");
        }
        if (options.site != null && replicas.stream().noneMatch(replica -> replica.site.equals(options.site))) {
            throw new IllegalArgumentException("no replica is at the site " + options.site);
        }
        Collections.shuffle(replicas);
        replicas.sort(Comparator.comparing(replica -> !replica.site.equals(options.site)));
    }

    /**
     * Returns where to make a request's next try.
     *
     * <p>A site's voters often fail together, and so do its observers. So those groups take turns once a try has failed.
     */
    Replica choose(List<Replica> failed, boolean needsVoter) {
        List<Replica> voters = needsVoter ? voters() : List.of();
        List<Replica> candidates = voters.isEmpty() ? replicas : voters;
        if (!failed.isEmpty()) {
            candidates = candidates.stream()
                    .collect(Collectors.groupingBy(replica -> failuresInGroup(replica, failed), TreeMap::new, Collectors.toList()))
                    .firstEntry().getValue();
        }
        long now = System.nanoTime();
        for (Replica replica : candidates) {
            Long shunnedAt = replica.shunnedAt;
            if (shunnedAt == null && !failed.contains(replica)) {
                return replica;
            }
            if (shunnedAt != null && Math.min(now - shunnedAt, now - replica.probedAt) > PROBE_EVERY) {
                replica.probedAt = now;
                var prober = new Thread(() -> probe(replica), "rulebook-probe");
                prober.setDaemon(true);
                prober.start();
            }
        }
        return Collections.min(candidates, byShunning().thenComparing(replica -> Collections.frequency(failed, replica)));
    }

    /** Returns the replicas that are not known to be observers. */
    List<Replica> voters() {
        return replicas.stream().filter(replica -> !replica.observer).toList();
    }

    /** Returns the replicas that serve, and then those that failed longest ago. */
    List<Replica> byPromise() {
        return replicas.stream().sorted(byShunning()).toList();
    }

    long patience() {
        return Math.min(Math.max(4 * latency, LEAST_PATIENCE), MOST_PATIENCE);
    }

    void served(Replica replica, long took) {
        replica.served();
        latency += (took - latency) / 8;
    }

    /** Returns how long to pause after so many failures in a row. */
    static long backoff(int failures) {
        long longest = TimeUnit.MILLISECONDS.toNanos(Math.min(5L << Math.min(failures, 8), 1000));
        return ThreadLocalRandom.current().nextLong(longest / 2, longest);
    }

    private Comparator<Replica> byShunning() {
        var shunnedAt = new HashMap<Replica, Long>(); // which stands still during a sort
        replicas.forEach(replica -> shunnedAt.put(replica, replica.shunnedAt));
        return Comparator.comparing(shunnedAt::get, Comparator.nullsFirst(Long::compare));
    }

    private static long failuresInGroup(Replica replica, List<Replica> failed) {
        return failed.stream().filter(other -> other.site.equals(replica.site) && other.observer == replica.observer).count();
    }

    private static void probe(Replica replica) {
        try (Exchange exchange = replica.get("/readyz")) {
            exchange.json(System.nanoTime() + PROBE_EVERY);
            replica.served();
        } catch (Setback stillUnready) {
            replica.probedAt = System.nanoTime();
        }
    }
}
