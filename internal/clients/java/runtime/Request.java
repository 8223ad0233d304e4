package rulebook;

/** A write, a read if its key is null, or a GET if its body is null too. */
record Request(String path, byte[] body, Key key) {
    static Request get(String path) {
        return new Request(path, null, null);
    }

    /** Returns each header's name, followed by its value. */
    String[] headers() {
        return key == null ? new String[] {"Rulebook-Read-Only", "true"} : key.headers();
    }
}
