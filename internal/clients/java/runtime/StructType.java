package rulebook;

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

    StructType(Function<Object[], T> constructor, Field... fields) {
        this.constructor = constructor;
        this.fields = fields;
    }

    Codec<T> codec() {
        return new Codec<>(value -> value, Struct::encode, this::decode);
    }

    /** Returns the values of a new struct, given its first required ones. The other required ones are null. */
    Object[] values(Object... required) {
        var values = new Object[fields.length];
        int given = 0;
        for (int i = 0; i < fields.length; i++) {
            if (!fields[i].required()) {
                values[i] = fields[i].decode(null);
            } else if (given < required.length) {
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
            values[i] = fields[i].decode(members.get(fields[i].name()));
        }
        return constructor.apply(values);
    }
}
