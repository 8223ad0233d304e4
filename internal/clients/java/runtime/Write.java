package rulebook;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * One line of the feed. One that only ran steps has an empty method.
 *
 * @param shapes the types in the write's version, against which {@link #args} and {@link #reply} check
 */
public record Write(
        long index,
        long version,
        Instant time,
        String caller,
        String method,
        List<String> keys,
        String outcome,
        String reason,
        List<Event> events,
        List<Step> steps,
        Map<String, Object> raw,
        Map<String, Object> shapes) {
    private static final Codec<List<String>> KEYS = Codec.STRING.list();

    /** Reads the arguments as the type that goes with the method. */
    public <T extends Struct> T args(StructType<T> type) {
        return type.decode(raw.get("args"), shapes.get("arguments " + method));
    }

    /** Reads the reply as the type that goes with the method. */
    public <T extends Struct> T reply(StructType<T> type) {
        return type.decode(raw.get("reply"), shapes.get("reply " + method));
    }

    @Override
    public String toString() {
        return "Write" + raw;
    }

    static Write of(Map<String, Object> raw, LongFunction<Map<String, Object>> shapesOf) {
        Map<String, Object> shapes = shapesOf.apply(Json.integer(raw, "version"));
        return new Write(
                Json.integer(raw, "index"),
                Json.integer(raw, "version"),
                Instant.parse(Json.text(raw, "time")),
                Json.text(raw, "caller"),
                Json.text(raw, "method"),
                KEYS.decode(raw.get("keys")),
                Json.text(raw, "outcome"),
                Json.text(raw, "reason"),
                Event.allOf(raw, shapes),
                Json.objects(raw, "steps").stream().map(step -> Step.of(step, shapesOf.apply(Json.integer(step, "version")))).toList(),
                raw,
                shapes);
    }
}
