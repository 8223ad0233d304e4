package rulebook;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** What every client can do, whatever its rules. It sends a call until it has an answer. */
public abstract class BaseClient implements AutoCloseable {
    /** These refusals ask for a pause. Any other that is retryable asks for another replica. */
    private static final Set<String> BUSY = Set.of("overloaded", "receipts_full", "catching_up", "not_ready", "record_stuck", "state_full");
    private static final int MOST_BYTES = 1 << 20;

    private final Cluster cluster;
    private final long timeout; // in nanoseconds

    BaseClient(ClientOptions options) throws IOException {
        this.cluster = new Cluster(options);
        this.timeout = Duration.ofMinutes(1).toNanos();
    }

    BaseClient(BaseClient shared, Duration timeout) {
        if (timeout.isNegative() || timeout.isZero() || timeout.toDays() > 365) {
            throw new IllegalArgumentException("a timeout is above 0, and at most a year");
        }
        this.cluster = shared.cluster;
        this.timeout = timeout.toNanos();
    }

    /** Returns every write that the query asks for, in parts that come at least once a second. */
    public final Feed feed(FeedQuery query) {
        return new Feed(cluster, query, timeout);
    }

    /** Ends the feeds, and refuses new calls. A call that is under way makes no further try. */
    @Override
    public final void close() {
        cluster.closed = true;
    }

    final <R extends Struct> Answer<R> read(String method, Struct args, StructType<R> reply) {
        try {
            return answerOf(send(method, args, null), reply);
        } catch (Setback setback) {
            throw new RefusedException(setback);
        }
    }

    final <R extends Struct> Answer<R> write(String method, Struct args, StructType<R> reply, Key key) {
        try {
            Map<String, Object> answer = send(method, args, Objects.requireNonNull(key, "key"));
            key.inDoubt = false;
            return answerOf(answer, reply);
        } catch (Setback setback) {
            if (!setback.unknown && !key.inDoubt) {
                throw new RefusedException(setback);
            }
            key.inDoubt = true;
            throw new UnknownException(setback, key);
        }
    }

    /** Returns the first answer, or throws a setback that is unknown if that of any try was. */
    private Map<String, Object> send(String method, Struct args, Key key) throws Setback {
        byte[] body = args.toString().getBytes(StandardCharsets.UTF_8);
        if (body.length > MOST_BYTES) {
            throw Setback.lasting("too_large", "the arguments take " + body.length + " bytes as JSON");
        }
        long giveUp = System.nanoTime() + timeout;
        long patience = cluster.patience();
        var untrusted = new HashSet<Replica>();
        Setback verdict = new Setback("silent", "the time ran out before the first try", true, false);
        boolean unknown = false;
        for (int failures = 1; !cluster.closed && giveUp - System.nanoTime() > 0; failures++) {
            Replica replica = cluster.choose();
            long began = System.nanoTime();
            Setback setback;
            try {
                Map<String, Object> answer = replica.post("/v1/call/" + method, key, body, began + Math.min(patience, giveUp - began));
                cluster.served(replica, System.nanoTime() - began);
                return answer;
            } catch (Setback e) {
                setback = e;
            }
            unknown |= setback.unknown;
            if (setback.is("untrusted") && untrusted.add(replica) && untrusted.size() == cluster.replicas.size()) {
                setback = Setback.lasting(setback.code, setback.getMessage());
            }
            if (failures == 1 || !setback.is("silent") && !setback.is("unreachable")) { // Those say least about the cause.
                verdict = setback;
            }
            if (!setback.retryable) {
                break;
            }
            if (!BUSY.contains(setback.code)) {
                replica.shunnedAt = System.nanoTime();
            }
            if (setback.is("silent")) {
                patience = Math.min(2 * patience, Cluster.MOST_PATIENCE);
                continue;
            }
            // A last try with no time for its answer would turn a sure refusal into an unknown.
            long pause = Cluster.backoff(failures);
            long reserve = unknown ? 0 : Math.min(patience, timeout / 2);
            if (pause + reserve > giveUp - System.nanoTime()) {
                break;
            }
            try {
                TimeUnit.NANOSECONDS.sleep(pause);
            } catch (InterruptedException e) {
                throw Setback.interrupted(unknown);
            }
        }
        if (cluster.closed) {
            verdict = Setback.lasting("closed", "the client was closed");
        }
        throw new Setback(verdict.code, verdict.getMessage(), verdict.retryable, unknown);
    }

    private static <R extends Struct> Answer<R> answerOf(Map<String, Object> raw, StructType<R> type) throws Setback {
        String outcome = Json.text(raw, "outcome");
        long index = Json.integer(raw, "index");
        R reply;
        try {
            reply = outcome.equals("failed") ? null : type.decode(raw.get("reply"));
        } catch (IllegalArgumentException misfit) {
            String message = "the call was %s at index %d, but the reply's %s: generate the client again";
            throw new Setback("other_types", message.formatted(outcome, index, misfit.getMessage()), false, true);
        }
        Instant time = Instant.parse(Json.text(raw, "time"));
        Optional<Instant> keptUntil = Optional.ofNullable((String) raw.get("kept_until")).map(Instant::parse);
        var answer = new Answer<>(reply, index, Json.text(raw, "history"), Json.integer(raw, "version"), time, keptUntil, raw);
        return switch (outcome) {
            case "declined" -> throw new DeclinedException(Json.text(raw, "reason"), answer);
            case "failed" -> throw new FailedException(Json.text(raw, "reason"), answer);
            default -> answer;
        };
    }
}
