package rulebook;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Which writes to read. Each method returns a changed copy. */
public final class FeedQuery {
    final Position after; // or null for now
    final long until; // or 0 for ever
    final String filters;

    private FeedQuery(Position after, long until, String filters) {
        this.after = after;
        this.until = until;
        this.filters = filters;
    }

    /** Asks for the writes that are yet to come. */
    public static FeedQuery fromNow() {
        return new FeedQuery(null, 0, "");
    }

    /** Asks for the writes that follow a position. */
    public static FeedQuery after(Position position) {
        return new FeedQuery(Objects.requireNonNull(position, "position"), 0, "");
    }

    /** Names the last index to read. Without one, the feed never ends. */
    public FeedQuery until(long index) {
        if (index < 1) {
            throw new IllegalArgumentException("until is an index, from 1");
        }
        return new FeedQuery(after, index, filters);
    }

    /** Chooses the calls of these methods. */
    public FeedQuery methods(String... names) {
        return filter("method", names);
    }

    /** Chooses the writes that touched any of these keys. */
    public FeedQuery keys(String... keys) {
        return filter("key", keys);
    }

    /** Chooses the writes that emitted any of these events, or any at all for {@code *}. */
    public FeedQuery events(String... names) {
        return filter("event", names);
    }

    /** Returns the request for what follows a position, or for what follows now if that is null. */
    String path(Position position) {
        String from = position == null ? "" : "&after=" + position.index() + parameter("history", position.history());
        return "/v1/feed?until=" + until + from + filters;
    }

    private FeedQuery filter(String name, String... values) {
        var more = new StringBuilder(filters);
        for (String value : values) {
            more.append(parameter(name, Codec.STRING.check(value)));
        }
        return new FeedQuery(after, until, more.toString());
    }

    private static String parameter(String name, String value) {
        return "&" + name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8);
    }
}
