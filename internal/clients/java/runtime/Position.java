package rulebook;

import java.util.Objects;

/** A place in the feed. Save both components, so as to learn of an override or a restore. */
public record Position(long index, String history) {
    /** The place before the cluster's first command. */
    public static final Position START = new Position(0, "");

    public Position {
        Objects.requireNonNull(history, "history");
    }
}
