package tandem;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.List;

/**
 * Fails where Jackson would pass over a field that it cannot see, leave a field at its default, or guess a time's unit.
 * Whoever gets the value could not tell any of those from a true one.
 */
final class WholeObjects {
    private static final String PREFIX = "^(get|is|set)";
    private static final String NO_UNIT = "a time must be a long in the unit of its field";

    private WholeObjects() {}

    static SimpleModule module() {
        return new SimpleModule()
                .addSerializer(Date.class, new NoTimes())
                .addSerializer(Calendar.class, new NoTimes())
                .setSerializerModifier(new Writing())
                .setDeserializerModifier(new Reading());
    }

    /** Each accessor that has no field of its own name may stand for one field of another name. */
    private static void requireNoHiddenFields(MapperConfig<?> config, BeanDescription type) {
        AnnotationIntrospector marks = config.getAnnotationIntrospector();
        List<String> hidden = new ArrayList<>();
        for (AnnotatedField field : type.getClassInfo().fields()) {
            if (!field.isTransient() && !marks.hasIgnoreMarker(field)) {
                hidden.add(field.getName());
            }
        }
        int spareAccessors = 0;
        for (BeanPropertyDefinition property : type.findProperties()) {
            spareAccessors += hidden.remove(property.getInternalName()) ? 0 : 1;
        }
        for (AnnotatedMethod method : type.getClassInfo().memberMethods()) {
            spareAccessors += Boolean.TRUE.equals(marks.hasAnyGetter(method)) ? 1 : 0;
            if (marks.hasIgnoreMarker(method)) {
                String name = method.getName();
                hidden.removeIf(field -> field.equals(name) || field.equalsIgnoreCase(name.replaceFirst(PREFIX, "")));
            }
        }
        if (hidden.size() > spareAccessors) {
            throw new IllegalArgumentException(type.getBeanClass().getName() + " hides the fields " + hidden
                    + ": make each public, give it an accessor, or mark it transient");
        }
    }

    private static final class NoTimes extends JsonSerializer<Object> {
        @Override
        public void serialize(Object time, JsonGenerator out, SerializerProvider provider) throws IOException {
            provider.reportMappingProblem(NO_UNIT);
        }
    }

    private static final class Writing extends BeanSerializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public List<BeanPropertyWriter> changeProperties(
                SerializationConfig config, BeanDescription type, List<BeanPropertyWriter> writers) {
            requireNoHiddenFields(config, type);
            return writers;
        }
    }

    private static final class Reading extends BeanDeserializerModifier {
        private static final long serialVersionUID = 1;

        @Override
        public JsonDeserializer<?> modifyDeserializer(
                DeserializationConfig config, BeanDescription type, JsonDeserializer<?> reader) {
            Class<?> kind = type.getBeanClass();
            if (Date.class.isAssignableFrom(kind) || Calendar.class.isAssignableFrom(kind)) {
                throw new IllegalArgumentException(NO_UNIT);
            }
            // Jackson itself demands every component of a record.
            if (!(reader instanceof BeanDeserializerBase bean) || kind.isRecord()
                    || !bean.getValueInstantiator().canCreateUsingDefault()) {
                return reader;
            }
            requireNoHiddenFields(config, type);
            return new EveryField(reader);
        }
    }

    private static final class EveryField extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;

        EveryField(JsonDeserializer<?> reader) {
            super(reader);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> reader) {
            return new EveryField(reader);
        }

        @Override
        public Object deserialize(JsonParser in, DeserializationContext context) throws IOException {
            JsonNode value = context.readTree(in);
            for (var fields = ((BeanDeserializerBase) getDelegatee()).properties(); fields.hasNext(); ) {
                SettableBeanProperty field = fields.next();
                if (value.isObject() && !value.has(field.getName())) {
                    context.reportInputMismatch(this, "it lacks the field %s", field.getName());
                }
            }
            try (JsonParser again = new FittingNumbers(value.traverse(in.getCodec()))) {
                again.nextToken();
                return super.deserialize(again, context);
            }
        }
    }
}
