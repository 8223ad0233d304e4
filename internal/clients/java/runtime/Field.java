package rulebook;

/** One field of a struct, under its name in JSON. */
record Field(String name, Codec<Object> codec, boolean required) {
    static Field of(String name, Codec<?> codec) {
        return new Field(name, erased(codec), false);
    }

    static Field required(String name, Codec<?> codec) {
        return new Field(name, erased(codec), true);
    }

    Object check(Object value) {
        try {
            return codec.check(value);
        } catch (IllegalArgumentException misfit) {
            throw named(misfit);
        }
    }

    Object decode(Object json) {
        try {
            return codec.decode(json);
        } catch (IllegalArgumentException misfit) {
            throw named(misfit);
        }
    }

    private IllegalArgumentException named(IllegalArgumentException misfit) {
        return new IllegalArgumentException(name + " " + misfit.getMessage());
    }

    @SuppressWarnings("unchecked") // A struct's methods give each field only values of its own type.
    private static Codec<Object> erased(Codec<?> codec) {
        return (Codec<Object>) codec;
    }
}
