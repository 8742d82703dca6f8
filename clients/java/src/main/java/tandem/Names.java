package tandem;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;

/** Checks the names that a caller gives, so that a mistake is refused before anything is sent. */
final class Names {
    private Names() {}

    static String checkProcess(String process) {
        int slash = checkText(process).indexOf('/');
        if (slash <= 0 || slash == process.length() - 1) {
            throw TandemException.refused("expected TYPE/KEY, got " + process);
        }
        return process;
    }

    static String checkKey(String key) {
        if (key.isEmpty()) {
            throw TandemException.refused("key: expected text that is not empty");
        }
        return checkText(key);
    }

    static String pathOf(String process) {
        int slash = checkProcess(process).indexOf('/');
        return "/v1/processes/" + escape(process.substring(0, slash)) + "/" + escape(process.substring(slash + 1));
    }

    /** As one part of a URL. */
    static String escape(String text) {
        return URLEncoder.encode(checkText(text), StandardCharsets.UTF_8).replace("+", "%20");
    }

    /** Java would encode half of a surrogate pair as a question mark, which makes another name. */
    private static String checkText(String text) {
        for (int place = 0; place < text.length(); ) {
            int point = text.codePointAt(place);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                throw TandemException.refused("a name has half of a surrogate pair, which is no character");
            }
            place += Character.charCount(point);
        }
        return text;
    }
}
