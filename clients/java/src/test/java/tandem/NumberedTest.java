package tandem;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Numbering against a model of a process, over a network that loses answers and delivers old requests late. */
class NumberedTest {
    private static final int INPUTS = 60;
    private static final List<String> ODD_TYPES = List.of("Invalid", "Unwelcome", "Fickle");
    private static final ObjectMapper MAPPER = Json.strictMapper();

    /** A Fickle input is refused the first time that it is next, and then valid, as if a deploy had come between. */
    private static final class ModelProcess {
        final Map<String, List<JsonNode>> lines = new HashMap<>();
        final Set<JsonNode> refused = new HashSet<>();
        final Set<String> expired = new HashSet<>();
        final List<Long> applied = new ArrayList<>();

        Map<String, ?> take(JsonNode line) {
            String type = line.path("type").asText();
            List<JsonNode> used = lines.computeIfAbsent(line.get("producer").asText(), name -> new ArrayList<>());
            int seq = line.get("seq").asInt();
            boolean isRepeat = seq <= used.size();
            if (type.equals("Invalid")) {
                return Map.of("status", "refused", "detail", "invalid");
            } else if (expired.contains(line.get("producer").asText()) && !isRepeat) {
                return Map.of("status", "expired", "now", 0);
            } else if (seq > used.size() + 1) {
                return Map.of("status", "gap", "expected", used.size() + 1);
            } else if (isRepeat && !used.get(seq - 1).equals(line)) {
                return Map.of("status", "refused", "reused", true, "detail", "reused");
            } else if (type.equals("Fickle") && refused.add(line.get("body"))) {
                return Map.of("status", "refused", "detail", "not yet");
            }
            if (!isRepeat) {
                used.add(line);
            }
            if (type.equals("Unwelcome")) {
                return Map.of("status", "refused", "by_handler", true, "detail", "unwelcome");
            } else if (!type.isEmpty() && !isRepeat) {
                applied.add(line.get("body").asLong());
            }
            return Map.of("status", isRepeat ? "duplicate" : "saved");
        }
    }

    private static final class Story implements OpenInput.Caller {
        final Random dice;
        final ModelProcess process = new ModelProcess();
        final Destination to = new Destination("a/b", new Producer(0));
        final Map<Long, String> outcomes = new TreeMap<>();
        final List<String> types = new ArrayList<>();
        final List<List<JsonNode>> late = new ArrayList<>();

        Story(int seed) {
            dice = new Random(seed);
        }

        @Override
        public boolean wantsReply() {
            return false;
        }

        @Override
        public void settled(OpenInput input, JsonNode reply, TandemException error) {
            assertNull(outcomes.put(input.place, error == null ? "SAVED" : error.kind().name()));
        }

        void addSome() {
            for (int count = dice.nextInt(4); count > 0 && types.size() < INPUTS; --count) {
                String type = dice.nextInt(3) > 0 ? "Valid" : ODD_TYPES.get(dice.nextInt(ODD_TYPES.size()));
                to.add(OpenInput.of(Input.of("a/b", type, types.size()), MAPPER, this, types.size()));
                types.add(type);
            }
        }

        void sendSome() throws IOException {
            Lines batch = new Lines(1 + dice.nextInt(6), 1000, true);
            to.addTo(batch);
            List<JsonNode> lines = Json.parseLines(batch.bytes());
            double lateness = dice.nextDouble() < 0.7 ? 0.25 : 1;
            List<JsonNode> held = new ArrayList<>();
            List<Answer> answers = new ArrayList<>();
            for (JsonNode line : lines) {
                boolean isLate = dice.nextDouble() < lateness && held.add(line);
                Map<String, ?> answer = isLate ? Map.of("status", "unknown") : process.take(line);
                answers.add(Answer.of(MAPPER.valueToTree(answer)));
            }
            late.add(dice.nextDouble() < 0.1 ? lines : held); // Some copies the client knows nothing of.
            to.settle(answers);
        }

        void play(boolean givesUp, boolean expires) throws IOException {
            while (types.size() < INPUTS || !to.isIdle()) {
                addSome();
                if (!late.isEmpty() && dice.nextDouble() < 0.3) {
                    late.remove(dice.nextInt(late.size())).forEach(process::take);
                }
                if (expires && dice.nextDouble() < 0.1) {
                    process.expired.addAll(process.lines.keySet());
                }
                if (!to.isIdle()) {
                    sendSome();
                }
                if (givesUp && dice.nextDouble() < 0.05) {
                    to.giveUp(TandemException.unavailable("out of patience"));
                }
            }
            late.forEach(lines -> lines.forEach(process::take));
        }

        List<Long> placesOf(String outcome) {
            return outcomes.keySet().stream().filter(place -> outcomes.get(place).equals(outcome)).toList();
        }
    }

    @Test
    void eachInputIsAppliedOnceAndInOrder() throws IOException {
        for (int seed = 0; seed < 2000; ++seed) {
            Story story = new Story(seed);
            boolean givesUp = seed % 2 == 0;
            story.play(givesUp, seed % 5 == 0);
            String where = "seed " + seed;
            List<Long> applied = new ArrayList<>(story.process.applied);
            assertEquals(INPUTS, story.outcomes.size(), where);
            assertEquals(applied.stream().sorted().distinct().toList(), applied, where);
            applied.removeAll(story.placesOf("UNKNOWN"));
            assertEquals(story.placesOf("SAVED"), applied, where);
            for (int place = 0; place < INPUTS && !givesUp; ++place) {
                String outcome = story.outcomes.get((long) place);
                assertFalse(outcome.equals("UNKNOWN"), where);
                assertFalse(story.types.get(place).equals("Valid") && !outcome.equals("SAVED"), where);
            }
        }
    }
}
