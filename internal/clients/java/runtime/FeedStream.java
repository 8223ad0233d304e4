package rulebook;

import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** The feed as one replica sends it. */
final class FeedStream implements AutoCloseable {
    private final String address;
    private final Exchange exchange;
    private final ByteArrayOutputStream unfinished = new ByteArrayOutputStream();
    private final List<Map<String, Object>> writes = new ArrayList<>(); // They wait here until a mark has named their history.
    private String history;
    private Long through; // the last index read, if no part has said so yet
    private Setback refusal;

    FeedStream(Replica replica, FeedQuery query, Position after) {
        address = replica.address;
        exchange = replica.get(query.path(after));
        history = after == null ? "" : after.history();
    }

    /** Returns the next part, unless the replica is silent for so many nanoseconds. */
    FeedPart next(long patience, BiFunction<String, Long, Map<String, Object>> shapesOf) throws Setback {
        while (through == null || history.isEmpty()) {
            if (refusal != null) {
                throw refusal;
            }
            byte[] chunk = exchange.next(System.nanoTime() + patience);
            if (chunk == null) {
                throw new Setback("unreachable", address + " ended the feed early", true, false);
            }
            split(chunk);
        }
        List<Write> read = writes.stream().map(line -> Write.of(line, version -> shapesOf.apply(history, version))).toList();
        var part = new FeedPart(read, new Position(through, history));
        writes.clear();
        through = null;
        return part;
    }

    @Override
    public void close() {
        exchange.close();
    }

    private void split(byte[] chunk) {
        int start = 0;
        for (int end = 0; end < chunk.length; end++) {
            if (chunk[end] == '\n') {
                unfinished.write(chunk, start, end - start);
                read(Json.parse(unfinished.toString(StandardCharsets.UTF_8)));
                unfinished.reset();
                start = end + 1;
            }
        }
        unfinished.write(chunk, start, chunk.length - start);
    }

    private void read(Map<String, Object> line) {
        if (line.containsKey("code")) {
            refusal = Setback.of(line);
        } else if (line.containsKey("through")) {
            through = Json.integer(line, "through");
            history = Json.text(line, "history");
        } else {
            writes.add(line);
            through = Json.integer(line, "index");
        }
    }
}
