import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.apache.avro.Schema;
import org.apache.avro.SchemaCompatibility;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/**
 * Apache's own Avro, for avro_test.cpp. Each line has a verb, a schema and a value, with tabs between them. "write"
 * turns Avro's JSON into hex, "read" does the reverse, and "follows" says whether the schema can read the other one.
 */
final class JavaAvro {
    private JavaAvro() {}

    public static void main(String[] words) throws IOException {
        var lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            String[] parts = line.split("\t");
            out.println(carryOut(parts[0], new Schema.Parser().parse(parts[1]), parts[2]));
        }
    }

    private static Object carryOut(String verb, Schema schema, String value) throws IOException {
        if (verb.equals("follows")) {
            return SchemaCompatibility.checkReaderWriterCompatibility(schema, new Schema.Parser().parse(value)).getType();
        }
        var reader = new GenericDatumReader<Object>(schema);
        if (verb.equals("read")) {
            return reader.read(null, DecoderFactory.get().binaryDecoder(HexFormat.of().parseHex(value), null));
        }
        var bytes = new ByteArrayOutputStream();
        new GenericDatumWriter<Object>(schema).write(
                reader.read(null, DecoderFactory.get().jsonDecoder(schema, value)),
                EncoderFactory.get().directBinaryEncoder(bytes, null));
        return HexFormat.of().formatHex(bytes.toByteArray());
    }
}
