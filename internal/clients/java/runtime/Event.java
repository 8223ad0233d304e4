package rulebook;

import java.util.List;
import java.util.Map;

/**
 * A notice that the rules emitted about a key.
 *
 * @param shapes the types in the event's version, against which {@link #value} checks
 */
public record Event(String key, String name, Map<String, Object> raw, Map<String, Object> shapes) {
    /** Reads the value as the type that goes with the event's name. */
    public <T extends Struct> T value(StructType<T> type) {
        return type.decode(raw.get("value"), shapes.get("event " + name));
    }

    @Override
    public String toString() {
        return "Event" + raw;
    }

    /** Returns the events of a write, which name their own keys, or those of a step, which have its key. */
    static List<Event> allOf(Map<String, Object> owner, Map<String, Object> shapes) {
        return Json.objects(owner, "events").stream()
                .map(raw -> new Event(Json.text(raw.containsKey("key") ? raw : owner, "key"), Json.text(raw, "name"), raw, shapes))
                .toList();
    }
}
