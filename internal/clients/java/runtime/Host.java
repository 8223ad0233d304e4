package rulebook;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Chooses one of a name's addresses, and keeps to it until it fails. HttpClient would try only the first, and it takes
 * no name with an underscore or a final dot.
 */
final class Host {
    private static final long STAGGER_MILLIS = 100;
    /** The names that HttpClient takes. */
    private static final Pattern PLAIN = Pattern.compile("(?i)((?!-)[a-z\\d-]{1,63}(?<!-)\\.)*[a-z][a-z\\d-]{0,62}(?<!-)");

    private final String name;
    private final int port;
    private CompletableFuture<String> chosen;
    private List<InetAddress> addresses = List.of(); // Those that failed latest come last. One choice at a time uses it.

    Host(String name, int port) {
        this.name = name;
        this.port = port;
    }

    /** Returns the host for a URI. That is the name if it leads to the chosen address, since a proxy may route by it. */
    synchronized CompletableFuture<String> address() {
        if (chosen == null) {
            chosen = CompletableFuture.supplyAsync(this::choose, Pool.THREADS);
        }
        return chosen;
    }

    /** Has the next request look the name up again, unless that has been done since this choice. */
    synchronized void failed(CompletableFuture<String> choice) {
        if (choice == chosen && choice.isDone()) {
            chosen = null;
        }
    }

    private String choose() {
        try {
            List<InetAddress> listed = lookUp();
            var found = new ArrayList<>(listed.isEmpty() ? addresses : listed);
            found.sort(Comparator.comparing(addresses::indexOf));
            addresses = found;
            InetAddress best = found.size() == 1 ? found.get(0) : firstToAccept(found);
            found.remove(best);
            found.add(best); // It will have failed by the next choice.
            return listed.indexOf(best) == 0 && PLAIN.matcher(name).matches() ? name : best.getHostAddress();
        } catch (UnknownHostException | ExecutionException | InterruptedException e) {
            throw new CompletionException(e);
        }
    }

    /** Returns none if the name servers fail, and the earlier addresses must do. */
    private List<InetAddress> lookUp() throws UnknownHostException {
        try {
            return List.of(InetAddress.getAllByName(name));
        } catch (UnknownHostException e) {
            if (addresses.isEmpty()) {
                throw e;
            }
            return List.of();
        }
    }

    private InetAddress firstToAccept(List<InetAddress> candidates) throws ExecutionException, InterruptedException {
        var attempts = new ArrayList<Callable<InetAddress>>();
        for (InetAddress candidate : candidates) {
            long delay = attempts.size() * STAGGER_MILLIS;
            attempts.add(() -> connect(candidate, delay));
        }
        return Pool.THREADS.invokeAny(attempts);
    }

    private InetAddress connect(InetAddress address, long delayMillis) throws IOException, InterruptedException {
        Thread.sleep(delayMillis);
        try (var socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(new InetSocketAddress(address, port), (int) TimeUnit.NANOSECONDS.toMillis(Cluster.MOST_PATIENCE));
            return address;
        }
    }
}
