package rulebook;

import java.time.Instant;
import java.util.List;
import java.util.Map;

/** One run of a timer, a job or a conversion, on one key. */
public record Step(String key, String name, long version, Instant time, String outcome, String reason, List<Event> events) {
    static Step of(Map<String, Object> raw, Map<String, Object> shapes) {
        return new Step(
                Json.text(raw, "key"),
                Json.text(raw, "step"),
                Json.integer(raw, "version"),
                Instant.parse(Json.text(raw, "time")),
                Json.text(raw, "outcome"),
                Json.text(raw, "reason"),
                Event.allOf(raw, shapes));
    }
}
