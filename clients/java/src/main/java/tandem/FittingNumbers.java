package tandem;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Fails where Jackson, whatever its settings, would wrap a number around or round it. */
final class FittingNumbers extends JsonParserDelegate {
    private static final int MOST_FLOAT_DIGITS = 9;

    FittingNumbers(JsonParser source) {
        super(source);
    }

    @Override
    public byte getByteValue() throws IOException {
        int value = getIntValue();
        require(value == (byte) value, "byte");
        return (byte) value;
    }

    @Override
    public double getDoubleValue() throws IOException {
        double value = delegate.getDoubleValue();
        require(Double.isFinite(value) && !roundsInteger(value), "double");
        return value;
    }

    @Override
    public float getFloatValue() throws IOException {
        double printed = delegate.getDoubleValue();
        float value = delegate.getFloatValue();
        require(Float.isFinite(value) && !roundsInteger(value) && mayPrintAs(value, printed), "float");
        return value;
    }

    /** The cluster prints a whole floating-point value with an exponent, or else with its exact digits. */
    private boolean roundsInteger(double value) throws IOException {
        return hasToken(JsonToken.VALUE_NUMBER_INT) && new BigDecimal(value).compareTo(getDecimalValue()) != 0;
    }

    /** The cluster prints a float with as few digits as tell it from the others, which Java 17 does not always do. */
    private static boolean mayPrintAs(float value, double printed) {
        if (value == printed || Double.parseDouble(Float.toString(value)) == printed) {
            return true;
        }
        BigDecimal exact = new BigDecimal(value);
        return IntStream.rangeClosed(1, MOST_FLOAT_DIGITS)
                .anyMatch(digits -> Stream.of(RoundingMode.UP, RoundingMode.DOWN)
                        .anyMatch(way -> exact.round(new MathContext(digits, way)).doubleValue() == printed));
    }

    private void require(boolean fits, String type) throws IOException {
        if (!fits) {
            throw new JsonParseException(this, "a " + type + " cannot hold " + getText());
        }
    }
}
