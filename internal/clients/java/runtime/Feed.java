package rulebook;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Reads the feed from one replica after another, with no gap or repeat. One thread may iterate over it, and the
 * iteration may throw {@link RefusedException}.
 */
public final class Feed implements Iterable<FeedPart>, AutoCloseable {
    /** In this time a replica sends five progress marks. */
    private static final long SILENCE = Duration.ofSeconds(1).toNanos();
    /** What the rest of a request leaves of the limit on its headers. */
    private static final int MOST_FILTER_BYTES = (16 << 10) - 512;

    private final Cluster cluster;
    private final Versions versions;
    private final FeedQuery query;
    private final long timeout;
    private Position position;
    private Replica source; // of the latest stream
    private FeedStream stream; // or null between replicas
    private volatile boolean ended;

    Feed(Cluster cluster, Versions versions, FeedQuery query, long timeout) {
        this.cluster = cluster;
        this.versions = versions;
        this.query = query;
        this.timeout = timeout;
        this.position = query.after;
    }

    /** Goes on from the last part that any iterator has read. */
    @Override
    public Iterator<FeedPart> iterator() {
        return Stream.generate(this::next).takeWhile(part -> part != null).iterator();
    }

    /** Ends the iteration, and closes its connection. Any thread may call it. */
    @Override
    public void close() {
        ended = true;
        disconnect();
    }

    /** Returns null at the end. It tries the replicas in rounds: each may hold another stretch, so one refusal is not the last word. */
    private FeedPart next() {
        if (query.filters.length() > MOST_FILTER_BYTES) {
            String message = "the filters take " + query.filters.length() + " bytes, and the limit is " + MOST_FILTER_BYTES;
            throw new RefusedException(Setback.lasting("too_large", message));
        }
        long began = System.nanoTime();
        for (int round = 1; ; round++) {
            Setback last = null;
            Setback passing = null;
            Queue<Replica> untried = new ArrayDeque<>(cluster.byPromise());
            if (source != null && untried.remove(source)) {
                untried.add(source); // If its stream fails, the others come first.
            }
            for (FeedStream from = open(untried); from != null; from = open(untried)) {
                try {
                    // Patience grows, since a slow link takes long over a large part.
                    return advance(from.next(SILENCE * round, this::shapes));
                } catch (Setback setback) {
                    disconnect();
                    if (setback.retryable && !setback.is("untrusted")) {
                        passing = setback;
                    } else if (!setback.is("gone") && !setback.is("other_history") && !setback.is("untrusted")) {
                        throw new RefusedException(setback);
                    } else if (last == null || setback.is("other_history")) {
                        last = setback;
                    }
                }
            }
            if (ended) {
                return null;
            }
            if (passing == null || System.nanoTime() - began > timeout) {
                Setback verdict = last == null ? passing : last;
                boolean retryable = passing != null && !verdict.is("other_history");
                throw new RefusedException(new Setback(verdict.code, verdict.getMessage(), retryable, false));
            }
            try {
                TimeUnit.NANOSECONDS.sleep(Cluster.backoff(round + 2));
            } catch (InterruptedException e) {
                throw new RefusedException(Setback.interrupted(false));
            }
        }
    }

    private Map<String, Object> shapes(String history, long version) {
        try {
            return version == 0 ? Map.of() : versions.shapes(history, version, System.nanoTime() + timeout);
        } catch (Setback setback) { // The request has had the whole timeout, at every replica.
            disconnect();
            throw new RefusedException(setback);
        }
    }

    private FeedPart advance(FeedPart part) {
        position = part.position();
        if (query.until > 0 && position.index() >= query.until) {
            close();
        }
        return part;
    }

    /** Returns the present stream, or else one from the next replica, or null if there is none or the feed has ended. */
    private synchronized FeedStream open(Queue<Replica> untried) {
        if (ended || cluster.closed) {
            close();
        } else if (stream == null && !untried.isEmpty()) {
            source = untried.remove();
            stream = new FeedStream(source, query, position);
        }
        return stream;
    }

    private synchronized void disconnect() {
        if (stream != null) {
            stream.close();
            stream = null;
        }
    }
}
