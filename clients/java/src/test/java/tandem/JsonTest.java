package tandem;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static tandem.OnCluster.assertFails;
import static tandem.TandemException.Kind.MISMATCH;
import static tandem.TandemException.Kind.REFUSED;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JsonTest {
    enum Mode { OFF, ON }

    record Meter(int total, Optional<String> note) {}

    record Audit() {}

    static class Hidden {
        long total = 250;
    }

    static class HalfHidden {
        public String note = "";
        long total = 250;
    }

    static class Heir extends Hidden {
        @JsonIgnore
        public boolean isValid() {
            return total > 0;
        }
    }

    static class Open {
        public float total;
    }

    static class Renamed {
        private final long wattHours = 250;
        private transient long cached;
        @JsonIgnore
        private long ignored;

        public long getTotal() {
            return wattHours + cached + ignored;
        }
    }

    private static String written(Object value) {
        return new String(Json.write(value, Json.strictMapper()), StandardCharsets.UTF_8);
    }

    private static Value valueOf(String text) throws IOException {
        return new Value(Json.parse(text.getBytes(StandardCharsets.UTF_8)), Json.strictMapper());
    }

    @Test
    void aFloatingPointFieldGetsEveryValueUnchanged() throws IOException {
        double[] doubles = IntStream.range(-70, 700).mapToDouble(power -> Math.pow(-2, power)).toArray();
        assertArrayEquals(doubles, valueOf(written(doubles)).as(double[].class));
        float[] floats = {0.1f, 0x1p24f, -0x1p31f, 1.2345679e9f, 0x1p63f, Float.MAX_VALUE};
        // A field rounds to its nearest value, as Jackson does and as a Value refuses to.
        assertArrayEquals(floats, Json.strictMapper().readValue(written(floats), float[].class));
    }

    @Test
    void noIntegerFieldGetsANumberThatPrintsAsAnother() {
        assertEquals("[1152921504606846976.5,1.5E18,-2147483648.0000000001]",
                written(List.of(0x1p60, 1.5e18, -0x1p31f)));
        assertEquals("30000001024 may have been rounded: send a long",
                Json.explainRefusal(written(3e10f) + " is not a whole number"));
        assertFails(REFUSED, "NaN", () -> written(Map.of("value", Double.NaN)));
    }

    @Test
    void aDoubleFieldGetsAFloatAsItIsOrAsItPrints() {
        Random random = new Random(1);
        for (int turn = 0; turn < 20_000; ++turn) {
            float value = Math.scalb(random.nextFloat() - 0.5f, random.nextInt(80));
            double read = Double.parseDouble(written(value));
            assertTrue(read == value || read == Double.parseDouble(Float.toString(value)), written(value));
        }
    }

    @Test
    void aValueMayBePassedOn() throws IOException {
        Value value = valueOf("{\"total\":18446744073709551615,\"parts\":[0.1,null]}");
        assertEquals(value.toString(), written(value));
        assertEquals("{\"all\":[0.1,null]}", written(Map.of("all", value.get("parts"))));
    }

    @Test
    void aClassThatHidesAFieldIsRefused() {
        for (Object body : List.of(new Hidden(), new HalfHidden(), new Heir(), Map.of("inner", new Hidden()))) {
            assertFails(REFUSED, "total", () -> written(body));
        }
        assertEquals("{}", written(new Audit()));
        assertEquals("{\"total\":250}", written(new Renamed()));
    }

    @Test
    void aPlainClassGetsNoFieldThatTheValueLacks() throws IOException {
        assertEquals(7, valueOf("{\"total\":7,\"more\":1}").as(Open.class).total);
        assertFails(MISMATCH, "total", () -> valueOf("[{\"more\":1}]").as(Open[].class));
        assertFails(MISMATCH, "total", () -> valueOf("{\"total\":7}").as(Hidden.class));
        assertFails(MISMATCH, "cannot hold", () -> valueOf("{\"total\":123456790}").as(Open.class));
    }

    @Test
    void aTimeWithAUnitOfItsOwnIsRefused() {
        for (Object time : List.of(new Date(1), new GregorianCalendar(), Instant.EPOCH)) {
            assertFails(REFUSED, "", () -> written(Map.of("at", time)));
            assertFails(MISMATCH, "", () -> valueOf("1").as(time.getClass()));
        }
    }

    @Test
    void aBodyStaysOnOneLine() {
        byte[] body = Json.write(Map.of("a", "\n"), Json.strictMapper().enable(SerializationFeature.INDENT_OUTPUT));
        assertEquals("{\"a\":\"\\n\"}", new String(body, StandardCharsets.UTF_8));
    }

    @Test
    void aValueThatDoesNotFitIsNeitherRoundedNorMadeUp() throws IOException {
        assertEquals(new Meter(1, Optional.empty()), valueOf("{\"total\":1,\"note\":null,\"more\":2}").as(Meter.class));
        for (String total : List.of("\"total\":1.5,", "\"total\":4294967297,", "\"total\":null,", "")) {
            assertFails(MISMATCH, "Meter", () -> valueOf("{" + total + "\"note\":null}").as(Meter.class));
        }
        assertFails(MISMATCH, "Mode", () -> valueOf("1").as(Mode.class));
        assertFails(MISMATCH, "Long", () -> valueOf("18446744073709551615").as(Long.class));
        assertThrows(IOException.class, () -> valueOf("{} {}"));
    }

    @Test
    void aNarrowTypeTakesOnlyWhatItHolds() throws IOException {
        assertFails(MISMATCH, "cannot hold 200", () -> valueOf("200").as(byte.class));
        assertFails(MISMATCH, "Boolean", () -> valueOf("200").as(Boolean.class));
        assertFails(MISMATCH, "Long", () -> valueOf("\"\"").as(Long.class));
        assertFails(MISMATCH, "cannot hold", () -> valueOf("9007199254740993").as(double.class));
        for (String number : List.of("1e300", "1e-300", "16777217", "123456790", "0.1234567890123")) {
            assertFails(MISMATCH, "cannot hold", () -> valueOf(number).as(float.class));
        }
        assertArrayEquals(
                new float[] {0.1f, 2e23f, 1.2345679e9f, Float.MIN_VALUE, Float.NaN},
                valueOf("[0.1,2e23,1234567936,1e-45,\"NaN\"]").as(float[].class));
        assertArrayEquals(new double[] {3, 0x1p53}, valueOf("[3,9007199254740992]").as(double[].class));
    }

    @Test
    void bytesAreAListOfUnsignedNumbers() throws IOException {
        byte[] bytes = {1, (byte) 200};
        assertEquals("[1,200]", written(bytes));
        assertArrayEquals(bytes, valueOf("[1,200]").as(byte[].class));
        assertFails(MISMATCH, "256", () -> valueOf("[256]").as(byte[].class));
    }
}
