package rulebook;

import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;

/**
 * Makes a write run at most once, however often and however late it is sent.
 *
 * <p>Every copy must have the same name, time of first sending and lifetime, so take them from what you have stored,
 * such as an order's number and the time when it was made. Until the lifetime has passed since that time, a copy runs
 * or gets the first answer. A later one never runs.
 */
public final class Key {
    private static final Pattern NAME = Pattern.compile("[!-~]([ -~]{0,253}[!-~])?");
    private static final Duration MINUTE = Duration.ofMinutes(1);

    /** How many calls with this key ran or may run. */
    final AtomicLong calls = new AtomicLong();

    private final String name;
    private final Instant firstSent;
    private final Duration lifetime;

    /** Makes a key that lasts a day. */
    public Key(String name, Instant firstSent) {
        this(name, firstSent, Duration.ofDays(1));
    }

    /** Makes a key that lasts from one second to 25 hours. */
    public Key(String name, Instant firstSent, Duration lifetime) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a key's name is 1 to 255 printable ASCII characters, with no space at either end");
        }
        if (lifetime.compareTo(Duration.ofSeconds(1)) < 0 || lifetime.compareTo(Duration.ofHours(25)) > 0) {
            throw new IllegalArgumentException("a key's lifetime is from one second to 25 hours");
        }
        this.name = name;
        this.firstSent = Objects.requireNonNull(firstSent, "firstSent");
        this.lifetime = lifetime;
    }

    /** Returns a new key that lasts five minutes, as for a write that is given none. */
    public static Key random() {
        return new Key(UUID.randomUUID().toString(), Instant.now(), Duration.ofMinutes(5));
    }

    public String name() {
        return name;
    }

    public Instant firstSent() {
        return firstSent;
    }

    public Duration lifetime() {
        return lifetime;
    }

    @Override
    public String toString() {
        return "Key[name=" + name + ", firstSent=" + firstSent + ", lifetime=" + lifetime + "]";
    }

    /** Returns each header's name, followed by its value. */
    String[] headers() {
        // The deadline also binds a replica that is too old to know the time of first sending.
        Instant soon = Instant.now().plus(MINUTE);
        Instant last = firstSent.plus(lifetime.compareTo(MINUTE) > 0 ? lifetime : MINUTE);
        return new String[] {
            "Idempotency-Key", name,
            "Idempotency-First-Sent", firstSent.toString(),
            "Idempotency-Lifetime", Long.toString(lifetime.plusNanos(999_999_999).toSeconds()),
            "Idempotency-Deadline", (soon.isBefore(last) ? soon : last).toString(),
        };
    }
}
