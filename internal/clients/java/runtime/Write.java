package rulebook;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/** One line of the feed. One that only ran steps has an empty method. */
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
        Map<String, Object> raw) {
    private static final Codec<List<String>> KEYS = Codec.STRING.list();

    /** Reads the arguments as the type that goes with the method. */
    public <T extends Struct> T args(StructType<T> type) {
        return type.decode(raw.get("args"));
    }

    /** Reads the reply as the type that goes with the method. */
    public <T extends Struct> T reply(StructType<T> type) {
        return type.decode(raw.get("reply"));
    }

    static Write of(Map<String, Object> raw) {
        return new Write(
                Json.integer(raw, "index"),
                Json.integer(raw, "version"),
                Instant.parse(Json.text(raw, "time")),
                Json.text(raw, "caller"),
                Json.text(raw, "method"),
                KEYS.decode(raw.get("keys")),
                Json.text(raw, "outcome"),
                Json.text(raw, "reason"),
                Event.allOf(raw),
                Json.objects(raw, "steps").stream().map(Step::of).toList(),
                raw);
    }
}
