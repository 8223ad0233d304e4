package rulebook;

/**
 * Arguments, a reply or an event. It is an immutable value, though not a record: a record has at most 255 components,
 * and its constructor would change whenever the rules gained an argument.
 */
public abstract class Struct {
    private final StructType<?> type;
    private final Object[] values; // null where none was given

    Struct(StructType<?> type, Object[] values) {
        this.type = type;
        this.values = values;
    }

    @Override
    public final boolean equals(Object other) {
        return other instanceof Struct struct && type == struct.type && toString().equals(struct.toString());
    }

    @Override
    public final int hashCode() {
        return toString().hashCode();
    }

    /** Returns the JSON, without the optional fields that are zero. */
    @Override
    public final String toString() {
        var out = new StringBuilder();
        encode(out);
        return out.toString();
    }

    final void encode(StringBuilder out) {
        type.encode(values, out);
    }

    @SuppressWarnings("unchecked") // Each accessor asks for the type that its field has.
    final <V> V get(int field) {
        return (V) (values[field] == null ? type.fields[field].decode(null) : values[field]);
    }

    /** Returns the values, with one replaced. */
    final Object[] replace(int field, Object value) {
        Object[] changed = values.clone();
        changed[field] = type.fields[field].check(value);
        return changed;
    }
}
