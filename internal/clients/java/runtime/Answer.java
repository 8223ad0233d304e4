package rulebook;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/**
 * The result of a call that the rules ran.
 *
 * @param <R> the type of the reply
 * @param keptUntil how long a write's key is kept
 * @param raw the JSON as it came, with any fields that this client does not know
 */
public record Answer<R>(
        R reply, long index, String history, long version, Instant time, Optional<Instant> keptUntil, Map<String, Object> raw) {}
