package rulebook;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads and writes JSON, which Java's own library cannot. A number is read as a Long, a BigInteger or a Double, so no
 * integer is rounded. Text that is malformed causes an IllegalArgumentException.
 */
final class Json {
    private static final int MOST_DEPTH = 64;

    private final String text;
    private int at;

    private Json(String text) {
        this.text = text;
    }

    static Map<String, Object> parse(String text) {
        var json = new Json(text);
        Object value = json.value(0);
        if (!text.substring(json.at).isBlank()) {
            throw json.malformed();
        }
        return object(value);
    }

    @SuppressWarnings("unchecked") // The parser makes no other kind of map.
    static Map<String, Object> object(Object value) {
        if (value instanceof Map<?, ?> members) {
            return (Map<String, Object>) members;
        }
        throw new IllegalArgumentException("must be an object");
    }

    static String text(Map<String, Object> object, String name) {
        return Codec.STRING.decode(object.get(name));
    }

    static long integer(Map<String, Object> object, String name) {
        return Codec.INT64.decode(object.get(name));
    }

    static List<Map<String, Object>> objects(Map<String, Object> object, String name) {
        return object.get(name) instanceof List<?> items ? items.stream().map(Json::object).toList() : List.of();
    }

    static void quote(String value, StringBuilder out) {
        out.append('"');
        for (int i = 0; i < value.length(); i++) {
            char c = value.charAt(i);
            if (c == '"' || c == '\\') {
                out.append('\\').append(c);
            } else if (c < ' ') {
                out.append("\\u00").append(Character.forDigit(c / 16, 16)).append(Character.forDigit(c % 16, 16));
            } else {
                out.append(c);
            }
        }
        out.append('"');
    }

    private Object value(int depth) {
        if (depth > MOST_DEPTH) {
            throw malformed();
        }
        return switch (peek()) {
            case '{' -> members(depth);
            case '[' -> items(depth);
            case '"' -> string();
            case 't' -> word("true", true);
            case 'f' -> word("false", false);
            case 'n' -> word("null", null);
            default -> number();
        };
    }

    private Map<String, Object> members(int depth) {
        var members = new LinkedHashMap<String, Object>();
        expect('{');
        if (peek() != '}') {
            do {
                String name = string();
                expect(':');
                members.put(name, value(depth + 1));
            } while (skip(','));
        }
        expect('}');
        return members;
    }

    private List<Object> items(int depth) {
        var items = new ArrayList<Object>();
        expect('[');
        if (peek() != ']') {
            do {
                items.add(value(depth + 1));
            } while (skip(','));
        }
        expect(']');
        return items;
    }

    private String string() {
        expect('"');
        var value = new StringBuilder();
        for (char c = next(); c != '"'; c = next()) {
            value.append(c == '\\' ? escaped() : c);
        }
        return value.toString();
    }

    private char escaped() {
        char c = next();
        if (c == 'u') {
            return (char) Integer.parseInt(new String(new char[] {next(), next(), next(), next()}), 16);
        }
        int which = "\"\\/bfnrt".indexOf(c);
        if (which < 0) {
            throw malformed();
        }
        return "\"\\/\b\f\n\r\t".charAt(which);
    }

    private Object word(String word, Boolean value) {
        if (!text.startsWith(word, at)) {
            throw malformed();
        }
        at += word.length();
        return value;
    }

    private Number number() {
        int start = at;
        boolean whole = true;
        for (; at < text.length() && "0123456789-+.eE".indexOf(text.charAt(at)) >= 0; at++) {
            whole &= ".eE".indexOf(text.charAt(at)) < 0;
        }
        String digits = text.substring(start, at);
        if (digits.isEmpty()) {
            throw malformed();
        }
        if (!whole || digits.equals("-0")) {
            return Double.valueOf(digits);
        }
        if (digits.length() <= 18) {
            return Long.valueOf(digits);
        }
        return new BigInteger(digits);
    }

    private char next() {
        if (at == text.length()) {
            throw malformed();
        }
        return text.charAt(at++);
    }

    private char peek() {
        char c = next();
        while (c == ' ' || c == '\t' || c == '\r' || c == '\n') {
            c = next();
        }
        at--;
        return c;
    }

    private boolean skip(char c) {
        boolean found = peek() == c;
        if (found) {
            at++;
        }
        return found;
    }

    private void expect(char c) {
        if (!skip(c)) {
            throw malformed();
        }
    }

    private IllegalArgumentException malformed() {
        return new IllegalArgumentException("the JSON is malformed at character " + at);
    }
}
