package tandem;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Reads what boxes send and writes what callers give, so that no value changes on its way. */
final class Json {
    private static final int DEEPEST = 4096; // Well above what a cluster lets through.
    private static final double BEYOND_ANY_INTEGER = 1e20;
    private static final double FLOATS_SKIP_INTEGERS = 1 << 24;
    private static final double DOUBLES_SKIP_INTEGERS = 1L << 53;

    /** For the protocol. The caller's own mapper has a say only in bodies. */
    private static final ObjectMapper PLAIN = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(DEEPEST)
                            .maxStringLength(Integer.MAX_VALUE)
                            .maxNameLength(Integer.MAX_VALUE)
                            .build())
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .build();

    private Json() {}

    /** Where Jackson by default would make up a value or round one, this mapper fails. */
    static ObjectMapper strictMapper() {
        return JsonMapper.builder()
                .addModule(new Jdk8Module())
                .addModule(ByteLists.module())
                .addModule(WholeObjects.module())
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS) // A message may have no fields.
                .build();
    }

    static JsonNode parse(byte[] text) throws IOException {
        return parse(text, 0, text.length);
    }

    static JsonNode parse(byte[] text, int from, int to) throws IOException {
        return PLAIN.readValue(text, from, to - from, JsonNode.class);
    }

    static List<JsonNode> parseLines(byte[] text) throws IOException {
        List<JsonNode> values = new ArrayList<>();
        try (var lines = PLAIN.readerFor(JsonNode.class)
                .without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .<JsonNode>readValues(PLAIN.createParser(text))) {
            while (lines.hasNextValue()) {
                values.add(lines.nextValue());
            }
        }
        return values;
    }

    /** A member of an answer that must be a whole number. */
    static long number(JsonNode answer, String name) throws IOException {
        JsonNode member = answer.path(name);
        if (!member.isIntegralNumber() || !member.canConvertToLong()) {
            throw new IOException("the answer lacks the number " + name);
        }
        return member.longValue();
    }

    /** A member of an answer that must be text. */
    static String text(JsonNode answer, String name) throws IOException {
        JsonNode member = answer.path(name);
        if (!member.isTextual()) {
            throw new IOException("the answer lacks the text " + name);
        }
        return member.textValue();
    }

    static JsonNode member(JsonNode answer, String name) throws IOException {
        if (!answer.has(name)) {
            throw new IOException("the answer lacks " + name);
        }
        return answer.get(name);
    }

    /** As a JSON string. */
    static byte[] quote(String text) {
        for (int place = 0; place < text.length(); ++place) {
            char letter = text.charAt(place);
            if (letter < ' ' || letter > '~' || letter == '"' || letter == '\\') {
                return write(text);
            }
        }
        return ('"' + text + '"').getBytes(StandardCharsets.ISO_8859_1);
    }

    static byte[] write(Object value) {
        return write(value, PLAIN);
    }

    static byte[] write(Object value, ObjectMapper mapper) {
        ByteArrayBuilder bytes = new ByteArrayBuilder(64);
        try (JsonGenerator generator = new ExactNumbers(PLAIN.createGenerator(bytes))) {
            // A line end would split a batch's line.
            mapper.writer().without(SerializationFeature.INDENT_OUTPUT).writeValue(generator, value);
        } catch (IOException error) {
            throw TandemException.refused("JSON cannot hold this: " + error.getMessage());
        }
        return bytes.toByteArray();
    }

    /** Puts a box's refusal of a number that {@link ExactNumbers} has marked in the sender's terms. */
    static String explainRefusal(String detail) {
        return detail.replaceAll(
                "(\\d{17,}(?=\\.5)|\\d{8,}(?=\\.0{9}1))\\.\\d+ is not a whole number",
                "$1 may have been rounded: send a long");
    }

    /**
     * A large floating-point value may print as one integer and equal another, and nobody can tell which was meant. It
     * is sent with a fraction too small for a double: a floating-point field reads that as the same value, and an
     * integer field refuses it.
     */
    private static final class ExactNumbers extends JsonGeneratorDelegate {
        ExactNumbers(JsonGenerator target) {
            super(target, false);
        }

        @Override
        public void writeNumber(double value) throws IOException {
            writeNumber(value, Double.toString(value));
        }

        @Override
        public void writeNumber(float value) throws IOException {
            writeNumber(value, Float.toString(value));
        }

        @Override
        public void writeArray(double[] values, int offset, int length) throws IOException {
            writeStartArray();
            for (int place = offset; place < offset + length; ++place) {
                writeNumber(values[place]);
            }
            writeEndArray();
        }

        private void writeNumber(double value, String printed) throws IOException {
            if (!Double.isFinite(value)) {
                throw new JsonGenerationException("it has " + printed, this);
            }
            double size = Math.abs(value);
            boolean isInDoubt = size > FLOATS_SKIP_INTEGERS && size < BEYOND_ANY_INTEGER && value == Math.rint(value)
                    && new BigDecimal(printed).compareTo(new BigDecimal(value)) != 0;
            String fraction = size >= DOUBLES_SKIP_INTEGERS ? ".5" : ".0000000001";
            delegate.writeNumber(isInDoubt ? new BigDecimal(value).toBigInteger() + fraction : printed);
        }
    }
}
