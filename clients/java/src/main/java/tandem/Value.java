package tandem;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import tandem.TandemException.Kind;

/** A reply, a state or the body of a record, as the cluster gave it. It may be all or part of an input's body. */
public final class Value {
    private final JsonNode json;
    private final ObjectMapper mapper;

    Value(JsonNode json, ObjectMapper mapper) {
        this.json = json;
        this.mapper = mapper;
    }

    @JsonValue
    public JsonNode json() {
        return json;
    }

    /** One field of an object. It fails as {@link Kind#MISMATCH} if there is none of that name. */
    public Value get(String field) {
        JsonNode found = json.get(field);
        if (found == null) {
            throw new TandemException(Kind.MISMATCH, "the value has no field named " + field);
        }
        return new Value(found, mapper);
    }

    /** It fails as {@link Kind#MISMATCH} if the value does not fit. The type may leave fields out. */
    public <T> T as(Class<T> type) {
        try {
            return mapper.readValue(new FittingNumbers(mapper.treeAsTokens(json)), type);
        } catch (IOException | IllegalArgumentException error) {
            throw new TandemException(
                    Kind.MISMATCH, "the value is no " + type.getSimpleName() + ": " + error.getMessage());
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Value value && json.equals(value.json);
    }

    @Override
    public int hashCode() {
        return json.hashCode();
    }

    @Override
    public String toString() {
        return json.toString();
    }
}
