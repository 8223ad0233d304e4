package rulebook;

import java.math.BigInteger;
import java.util.Base64;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** How values of one type are checked, written as JSON, and read. One that does not fit causes an IllegalArgumentException. */
final class Codec<T> {
    static final Codec<Boolean> BOOL = new Codec<>(
            "bool", value -> value, (value, out) -> out.append(value), json -> json != null && as(Boolean.class, json));
    static final Codec<Integer> INT8 = narrow(Byte.MIN_VALUE, Byte.MAX_VALUE);
    static final Codec<Integer> INT16 = narrow(Short.MIN_VALUE, Short.MAX_VALUE);
    static final Codec<Integer> INT32 = narrow(Integer.MIN_VALUE, Integer.MAX_VALUE);
    static final Codec<Long> INT64 = wide(Long.MIN_VALUE, Long.MAX_VALUE);
    static final Codec<Integer> UINT8 = narrow(0, 0xff);
    static final Codec<Integer> UINT16 = narrow(0, 0xffff);
    static final Codec<Long> UINT32 = wide(0, 0xffff_ffffL);
    static final Codec<BigInteger> UINT64 = new Codec<>(
            "integer",
            Codec::unsigned,
            (value, out) -> out.append(value),
            json -> json instanceof BigInteger big ? big : BigInteger.valueOf(longOf(json)));
    static final Codec<Double> FLOAT64 = new Codec<>(
            "float64",
            value -> value,
            (value, out) -> out.append(value.equals(0.0) ? "0" : "\"" + value + "\""), // As a string, it can also be NaN or infinite.
            Codec::doubleOf);
    static final Codec<String> STRING = new Codec<>(
            "string", Codec::unicode, Json::quote, json -> json == null ? "" : as(String.class, json));
    static final Codec<byte[]> BYTES = new Codec<>(
            "bytes",
            byte[]::clone,
            (value, out) -> out.append('"').append(Base64.getEncoder().encodeToString(value)).append('"'),
            json -> Base64.getDecoder().decode(STRING.decode(json)));

    /** The type without its lists, which JSON shows, and with all integers alike. A struct's is a map of its fields' shapes. */
    final Object shape;

    private final UnaryOperator<T> checker;
    private final BiConsumer<T, StringBuilder> encoder;
    private final Function<Object, T> decoder;

    Codec(Object shape, UnaryOperator<T> checker, BiConsumer<T, StringBuilder> encoder, Function<Object, T> decoder) {
        this.shape = shape;
        this.checker = checker;
        this.encoder = encoder;
        this.decoder = decoder;
    }

    /** Returns the value, or a copy of one that its owner could change. */
    T check(T value) {
        require(value != null, "must not be null");
        return checker.apply(value);
    }

    void encode(T value, StringBuilder out) {
        encoder.accept(value, out);
    }

    /** Takes null for a field that is absent, and so zero. */
    T decode(Object json) {
        return decoder.apply(json);
    }

    Codec<List<T>> list() {
        return array(Integer.MAX_VALUE);
    }

    /** The replica fills an array that is shorter than its length with zeros. */
    Codec<List<T>> array(int length) {
        return new Codec<>(
                shape,
                items -> {
                    require(items.size() <= length, "must have at most " + length + " items");
                    return items.stream().map(this::check).toList();
                },
                this::encodeAll,
                json -> json == null ? List.of() : ((List<?>) as(List.class, json)).stream().map(this::decode).toList());
    }

    private void encodeAll(List<T> items, StringBuilder out) {
        String separator = "";
        out.append('[');
        for (T item : items) {
            encode(item, out.append(separator));
            separator = ",";
        }
        out.append(']');
    }

    private static Codec<Long> wide(long least, long most) {
        String range = "must be from " + least + " to " + most;
        UnaryOperator<Long> checker = value -> {
            require(least <= value && value <= most, range);
            return value;
        };
        return new Codec<>("integer", checker, (value, out) -> out.append((long) value), Codec::longOf);
    }

    private static Codec<Integer> narrow(int least, int most) {
        Codec<Long> own = wide(least, most);
        Codec<Long> any = wide(Integer.MIN_VALUE, Integer.MAX_VALUE); // An upgrade may widen a reply's field.
        return new Codec<>(
                "integer",
                value -> own.check((long) value).intValue(),
                (value, out) -> out.append((int) value),
                json -> any.check(longOf(json)).intValue());
    }

    private static BigInteger unsigned(BigInteger value) {
        require(value.signum() >= 0 && value.bitLength() <= Long.SIZE, "must be from 0 to 18446744073709551615");
        return value;
    }

    private static String unicode(String value) {
        require(value.codePoints().noneMatch(c -> c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE),
                "has half of a surrogate pair");
        return value;
    }

    private static long longOf(Object json) {
        if (json instanceof BigInteger big && big.bitLength() < Long.SIZE) {
            return big.longValue();
        }
        return json == null ? 0 : as(Long.class, json);
    }

    private static double doubleOf(Object json) {
        if (json instanceof String word && List.of("NaN", "+Inf", "-Inf").contains(word)) {
            return Double.parseDouble(word.replace("Inf", "Infinity"));
        }
        return json == null ? 0 : as(Number.class, json).doubleValue();
    }

    private static <V> V as(Class<V> kind, Object json) {
        if (!kind.isInstance(json)) {
            throw new IllegalArgumentException("must be a " + kind.getSimpleName());
        }
        return kind.cast(json);
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new IllegalArgumentException(problem);
        }
    }
}
