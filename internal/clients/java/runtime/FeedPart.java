package rulebook;

import java.util.List;

/** The next writes, which may be none, and the position that follows them. */
public record FeedPart(List<Write> writes, Position position) {}
