package tandem;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;

/** Makes a {@code byte[]} a list of {@code uint8}, where Jackson would write Base64. */
final class ByteLists {
    private ByteLists() {}

    static SimpleModule module() {
        return new SimpleModule().addSerializer(byte[].class, new Writer()).addDeserializer(byte[].class, new Reader());
    }

    private static final class Writer extends JsonSerializer<byte[]> {
        @Override
        public void serialize(byte[] bytes, JsonGenerator out, SerializerProvider provider) throws IOException {
            out.writeStartArray();
            for (byte one : bytes) {
                out.writeNumber(Byte.toUnsignedInt(one));
            }
            out.writeEndArray();
        }
    }

    private static final class Reader extends JsonDeserializer<byte[]> {
        @Override
        public byte[] deserialize(JsonParser in, DeserializationContext context) throws IOException {
            int[] numbers = context.readValue(in, int[].class);
            byte[] bytes = new byte[numbers.length];
            for (int place = 0; place < numbers.length; ++place) {
                bytes[place] = (byte) numbers[place];
                if (Byte.toUnsignedInt(bytes[place]) != numbers[place]) {
                    throw new JsonParseException(in, "a byte[] holds 0 to 255, and not " + numbers[place]);
                }
            }
            return bytes;
        }
    }
}
