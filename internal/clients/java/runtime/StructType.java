package rulebook;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The fields of one class of arguments, replies or events. Each such class has one, named {@code TYPE}.
 *
 * @param <T> that class
 */
public final class StructType<T extends Struct> {
    private static final Set<String> ZEROS = Set.of("0", "false", "\"\"", "[]", "{}");

    final Field[] fields;
    private final Function<Object[], T> constructor;
    private final Map<String, Object> shape = new HashMap<>();

    StructType(Function<Object[], T> constructor, Field... fields) {
        this.constructor = constructor;
        this.fields = fields;
        for (Field field : fields) {
            shape.put(field.name(), field.codec().shape);
        }
    }

    Codec<T> codec() {
        return new Codec<>(shape, value -> value, Struct::encode, this::decode);
    }

    /** Returns the values of a new struct, given its first required ones. The others are null, and so are never sent. */
    Object[] values(Object... required) {
        var values = new Object[fields.length];
        int given = 0;
        for (int i = 0; i < fields.length; i++) {
            if (fields[i].required() && given < required.length) {
                values[i] = fields[i].check(required[given++]);
            }
        }
        return values;
    }

    /** Leaves out the optional fields that are zero, so that rules which lack them take the call too. */
    void encode(Object[] values, StringBuilder out) {
        int first = out.append('{').length();
        for (int i = 0; i < fields.length; i++) {
            if (values[i] == null) {
                continue;
            }
            int member = out.length();
            int value = out.append(member > first ? ",\"" : "\"").append(fields[i].name()).append("\":").length();
            fields[i].codec().encode(values[i], out);
            if (!fields[i].required() && out.length() - value <= "false".length() && ZEROS.contains(out.substring(value))) {
                out.setLength(member);
            }
        }
        out.append('}');
    }

    T decode(Object json) {
        Map<String, Object> members = json == null ? Map.of() : Json.object(json);
        var values = new Object[fields.length];
        for (int i = 0; i < fields.length; i++) {
            Object member = members.get(fields[i].name());
            values[i] = member == null ? null : fields[i].decode(member);
        }
        return constructor.apply(values);
    }

    /** Takes the shape that the value's own version gives it, or null if that is not known. */
    T decode(Object json, Object described) {
        compare(shape, described, "");
        return decode(json);
    }

    private static void compare(Object own, Object described, String path) {
        if (described == null || own.equals(described)) {
            return;
        }
        if (!(own instanceof Map<?, ?> ours && described instanceof Map<?, ?> theirs)) {
            String kind = described instanceof String ? described.toString() : "struct";
            throw new IllegalArgumentException(path + "has the type " + kind + " in its version");
        }
        ours.forEach((name, member) -> compare(member, theirs.get(name), path + name + " "));
    }
}
