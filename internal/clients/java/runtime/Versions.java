package rulebook;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Asks the cluster, once for each version, what types it gives its values. JSON alone cannot tell a string from bytes. */
final class Versions {
    private static final Pattern FIELD = Pattern.compile("([\\w.-]+) (?:\\[\\d*])?(\\w*)");

    private final Cluster cluster;
    private final Map<String, Map<String, Object>> known = new ConcurrentHashMap<>();
    private final Lock asking = new ReentrantLock();

    Versions(Cluster cluster) {
        this.cluster = cluster;
    }

    /** Returns a version's {@linkplain Codec#shape shapes}, under names such as "arguments pay", "reply pay" and "event paid". */
    Map<String, Object> shapes(String history, long version, long wantedBy) throws Setback {
        String name = history + " " + version;
        if (!known.containsKey(name)) {
            // It waits for at least one try, or a caller with time for only one round trip would never learn them.
            long now = System.nanoTime();
            long giveUp = now + Math.max(wantedBy - now, cluster.patience());
            try {
                if (!asking.tryLock(giveUp - System.nanoTime(), TimeUnit.NANOSECONDS)) {
                    throw new Setback("silent", "the description of version " + version + " did not come in time", true, false);
                }
            } catch (InterruptedException e) {
                throw Setback.interrupted(false);
            }
            try {
                if (!known.containsKey(name)) {
                    known.put(name, ask(version, giveUp));
                }
            } finally {
                asking.unlock();
            }
        }
        return known.get(name);
    }

    private Map<String, Object> ask(long version, long giveUp) throws Setback {
        Map<String, Object> description = Tries.send(cluster, Request.get("/v1/describe?version=" + version), giveUp);
        var shapes = new HashMap<String, Object>();
        for (Map<String, Object> method : Json.objects(description, "methods")) {
            shapes.put("arguments " + Json.text(method, "name"), parse(Json.text(method, "arguments")));
            shapes.put("reply " + Json.text(method, "name"), parse(Json.text(method, "reply")));
        }
        for (Map<String, Object> event : Json.objects(description, "events")) {
            shapes.put("event " + Json.text(event, "name"), parse(Json.text(event, "value")));
        }
        return Map.copyOf(shapes);
    }

    /** Reads a type such as {account string, lines []{price int64}}. */
    private static Object parse(String type) {
        return Json.parse(FIELD.matcher(type).replaceAll(Versions::member));
    }

    private static String member(MatchResult field) {
        String kind = field.group(2).contains("int") ? "integer" : field.group(2);
        return "\"" + field.group(1) + "\":" + (kind.isEmpty() ? "" : "\"" + kind + "\"");
    }
}
