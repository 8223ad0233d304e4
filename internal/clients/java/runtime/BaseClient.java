package rulebook;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** What every client can do, whatever its rules. It sends a call until it has an answer. */
public abstract class BaseClient implements AutoCloseable {
    private static final int MOST_BYTES = 1 << 20;

    private final Cluster cluster;
    private final Versions versions;
    private final long timeout; // in nanoseconds

    BaseClient(ClientOptions options) throws IOException {
        this.cluster = new Cluster(options);
        this.versions = new Versions(cluster);
        this.timeout = Duration.ofMinutes(1).toNanos();
    }

    BaseClient(BaseClient shared, Duration timeout) {
        if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > 365) {
            throw new IllegalArgumentException("a timeout is above 0, and at most a year");
        }
        this.cluster = shared.cluster;
        this.versions = shared.versions;
        this.timeout = timeout.toNanos();
    }

    /** Returns every write that the query asks for, in parts that come at least once a second. */
    public final Feed feed(FeedQuery query) {
        return new Feed(cluster, versions, query, timeout);
    }

    /** Ends the feeds, and refuses new calls. A call that is under way makes no further try. */
    @Override
    public final void close() {
        cluster.closed = true;
    }

    final <R extends Struct> Answer<R> read(String method, Struct args, StructType<R> reply) {
        try {
            return call(method, args.toString(), reply, null);
        } catch (Setback setback) {
            throw new RefusedException(setback);
        }
    }

    final <R extends Struct> Answer<R> write(String method, Struct args, StructType<R> reply, Key key) {
        String json = args.toString();
        Objects.requireNonNull(key, "key").calls.incrementAndGet(); // Only a sure refusal takes this back, however else the call ends.
        try {
            return call(method, json, reply, key);
        } catch (Setback setback) {
            // After id_reused, what ran had other arguments.
            if (!setback.unknown && (key.calls.decrementAndGet() == 0 || setback.is("id_reused"))) {
                throw new RefusedException(setback);
            }
            throw new UnknownException(setback, key);
        }
    }

    private <R extends Struct> Answer<R> call(String method, String args, StructType<R> type, Key key) throws Setback {
        byte[] body = args.getBytes(StandardCharsets.UTF_8);
        if (body.length > MOST_BYTES) {
            throw Setback.lasting("too_large", "the arguments take " + body.length + " bytes as JSON");
        }
        long giveUp = System.nanoTime() + timeout;
        Map<String, Object> raw = Tries.send(cluster, new Request("/v1/call/" + method, body, key), giveUp);
        if (Json.text(raw, "outcome").equals("failed")) {
            return answerOf(raw, null);
        }
        R reply;
        try {
            Map<String, Object> shapes = versions.shapes(Json.text(raw, "history"), Json.integer(raw, "version"), giveUp);
            reply = type.decode(raw.get("reply"), shapes.get("reply " + method));
        } catch (Setback setback) {
            throw unread(raw, setback.code, setback.retryable, "its reply's type is not known: " + setback.getMessage());
        } catch (IllegalArgumentException misfit) {
            throw unread(raw, "other_types", false, "the reply's " + misfit.getMessage() + ": generate the client again");
        }
        return answerOf(raw, reply);
    }

    private static Setback unread(Map<String, Object> raw, String code, boolean retryable, String why) {
        String message = "the call was %s at index %d, but %s".formatted(Json.text(raw, "outcome"), Json.integer(raw, "index"), why);
        return new Setback(code, message, retryable, true);
    }

    private static <R> Answer<R> answerOf(Map<String, Object> raw, R reply) {
        long index = Json.integer(raw, "index");
        Instant time = Instant.parse(Json.text(raw, "time"));
        Optional<Instant> keptUntil = Optional.ofNullable((String) raw.get("kept_until")).map(Instant::parse);
        var answer = new Answer<>(reply, index, Json.text(raw, "history"), Json.integer(raw, "version"), time, keptUntil, raw);
        return switch (Json.text(raw, "outcome")) {
            case "declined" -> throw new DeclinedException(Json.text(raw, "reason"), answer);
            case "failed" -> throw new FailedException(Json.text(raw, "reason"), answer);
            default -> answer;
        };
    }
}
