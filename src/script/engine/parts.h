// What a value holds, read without running any of a script's code and labelled in a way that outlasts a rebuild. A
// waiting handler's journal keeps such labels and hashes, so a new QuickJS must give the same.
// This file is a part of bindings.c, as it needs QuickJS's insides.
#pragma once

// Whether it is a #private field, or one that Object.entries would give, and is not undefined.
static int holds_data(const JSObject* object, int place) {
    const JSShapeProperty* const named = &object->shape->prop[place];
    return named->atom != JS_ATOM_NULL && (named->flags & JS_PROP_ENUMERABLE) &&
           JS_AtomGetKind(js, named->atom) != JS_ATOM_KIND_SYMBOL && object->prop[place].u.value != JS_UNDEFINED;
}

typedef struct {
    JSValue found;
    uint32_t next;  // The number of the next part.
    uint32_t first;
    uint32_t end;
} Parts;

// A part with no name has its number for a label.
static void add_part(Parts* parts, JSAtom name, JSValueConst value) {
    const uint32_t number = parts->next++;
    if (number < parts->first || number >= parts->end) return;
    engine_add(parts->found, name == JS_ATOM_NULL ? JS_NewInt32(js, number) : JS_AtomToString(js, name), JS_UNDEFINED);
    engine_add(parts->found, JS_IsUninitialized(value) ? JS_UNDEFINED : JS_DupValue(js, value), JS_UNDEFINED);
}

static void add_items(Parts* parts, const JSObject* array) {
    parts->next = min_uint32(parts->first, array->u.array.count);
    while (parts->next < min_uint32(parts->end, array->u.array.count))
        add_part(parts, JS_ATOM_NULL, array->u.array.u.values[parts->next]);
}

static void add_entries(Parts* parts, JSObject* collection) {
    struct list_head* link;
    list_for_each(link, &collection->u.map_state->records) {
        const JSMapRecord* const record = list_entry(link, JSMapRecord, link);
        if (parts->next >= parts->end) return;
        if (record->empty) continue;
        add_part(parts, JS_ATOM_NULL, record->key);
        if (collection->class_id == JS_CLASS_MAP) add_part(parts, JS_ATOM_NULL, record->value);
    }
}

// What each mark of compiler/callbacks.ts stands for. It is odd for a function that lies within another.
enum { engine_callback_mark = engine_type_mark + 0x800000 };
static uint32_t* hashes_of_callbacks;
static uint32_t callback_count;

void engine_set_hash_of_callback(uint32_t place, uint32_t hash) {
    if (place == callback_count) hashes_of_callbacks = realloc(hashes_of_callbacks, ++callback_count * sizeof hash);
    hashes_of_callbacks[place] = hash;
}

// Null unless the instruction is a mark.
static const uint32_t* hash_of_mark(const uint8_t* at) {
    const uint32_t mark = *at == OP_push_i32 ? get_u32(at + 1) - engine_callback_mark : UINT32_MAX;
    return mark < callback_count ? &hashes_of_callbacks[mark] : NULL;
}

// Such as those of packages and of Tandem's runtime.
static int is_unmarked_function(JSValueConst value) {
    return engine_hash_of_code(value, /*has_only_marks=*/1) == 1;
}

static int is_inner_callback(const JSFunctionBytecode* code) {
    const uint8_t* const end = code->byte_code_buf + code->byte_code_len;
    for (const uint8_t* at = code->byte_code_buf; at < end; at += short_opcode_info(*at).size) {
        if (hash_of_mark(at) != NULL) return *hash_of_mark(at) & 1;
    }
    return 0;
}

// A function holds the handler's variables that it uses, in the order of their first use. One that a factory made as
// the program loaded holds its arguments, which cannot be told from the module's variables.
static void add_variables(Parts* parts, const JSObject* function) {
    const JSFunctionBytecode* const code = function->u.func.function_bytecode;
    const int is_of_module = is_of_image(function) || !is_of_image(js);
    if (is_of_module && !is_inner_callback(code)) return;
    for (int place = 0; place < code->closure_var_count; ++place) {
        const JSVarRef* const variable = function->u.func.var_refs[place];
        if (is_of_module ? !is_unmarked_function(*variable->pvalue) : !is_of_image(variable))
            add_part(parts, JS_ATOM_NULL, *variable->pvalue);
    }
}

// What was there once the program had loaded has no parts unless `opens_image`. Nor has what is marked as scratch.
EngineValue engine_parts_of(EngineValue value, uint32_t first, uint32_t most, uint32_t opens_image) {
    Parts parts = {JS_NewArray(js), 0, first, first + most};
    JSObject* const object = JS_IsObject(value) ? JS_VALUE_GET_OBJ(value) : NULL;
    if (object == NULL || (is_of_image(object) && !opens_image) || engine_is_scratch(value)) return parts.found;
    if (object->class_id == JS_CLASS_ARRAY) add_items(&parts, object);
    if (object->class_id == JS_CLASS_MAP || object->class_id == JS_CLASS_SET) add_entries(&parts, object);
    if (js_class_has_bytecode(object->class_id)) add_variables(&parts, object);
    for (int place = 0; place < object->shape->prop_count && parts.next < parts.end; ++place) {
        const JSShapeProperty* const named = &object->shape->prop[place];
        if (holds_data(object, place) && (named->flags & JS_PROP_TMASK) == JS_PROP_NORMAL)
            add_part(&parts, named->atom, object->prop[place].u.value);
    }
    return parts.found;
}

EngineValue engine_local_prototype_of(EngineValue object) {
    JSObject* const prototype = JS_VALUE_GET_OBJ(object)->shape->proto;
    return prototype == NULL || is_of_image(prototype) ? JS_UNDEFINED : JS_MKPTR(JS_TAG_OBJECT, prototype);
}

static void add_accessor(Parts* parts, const char* kind, JSAtom name, JSObject* function) {
    if (function == NULL) return;
    engine_add(parts->found, JS_ConcatString3(js, kind, JS_AtomToString(js, name), ""), JS_UNDEFINED);
    engine_add(parts->found, JS_DupValue(js, JS_MKPTR(JS_TAG_OBJECT, function)), JS_UNDEFINED);
}

EngineValue engine_all_parts_of(EngineValue value) {
    Parts parts = {engine_parts_of(value, 0, INT32_MAX, /*opens_image=*/0), 0, 0, INT32_MAX};
    JSObject* const object = JS_VALUE_GET_OBJ(value);
    if (is_of_image(object) || engine_is_scratch(value)) return parts.found;
    for (int place = 0; place < object->shape->prop_count; ++place) {
        const JSShapeProperty* const named = &object->shape->prop[place];
        const JSProperty* const property = &object->prop[place];
        // A function gets its property "prototype" only when something looks at that.
        if (named->atom == JS_ATOM_NULL || (named->atom == JS_ATOM_prototype && (named->flags & JS_PROP_WRITABLE)))
            continue;
        if ((named->flags & JS_PROP_TMASK) == JS_PROP_GETSET) {
            add_accessor(&parts, "get ", named->atom, property->u.getset.getter);
            add_accessor(&parts, "set ", named->atom, property->u.getset.setter);
        } else if ((named->flags & JS_PROP_TMASK) == JS_PROP_NORMAL && !holds_data(object, place) &&
                   (JS_IsObject(property->u.value) || named->atom == JS_ATOM_message)) {
            add_part(&parts, named->atom, property->u.value);
        }
    }
    const JSValue prototype = engine_local_prototype_of(value);
    if (prototype != JS_UNDEFINED) add_part(&parts, JS_ATOM___proto__, prototype);
    return parts.found;
}

static int is_of_language(const JSObject* prototype) {
    for (int id = 0; id < js->rt->class_count; ++id) {
        if (js->class_proto[id] == JS_MKPTR(JS_TAG_OBJECT, (void*)prototype)) return 1;
    }
    return prototype->class_id == JS_CLASS_C_FUNCTION;
}

// The bundler may keep a #private field in one.
static void add_weak_values(Parts* parts, JSObject* map) {
    struct list_head* link;
    list_for_each(link, &map->u.map_state->records) {
        const JSMapRecord* const record = list_entry(link, JSMapRecord, link);
        if (!record->empty) add_part(parts, JS_ATOM_NULL, record->value);
    }
}

EngineValue engine_hidden_parts_of(EngineValue value) {
    Parts parts = {JS_NewArray(js), 0, 0, INT32_MAX};
    JSObject* const object = JS_VALUE_GET_OBJ(value);
    if (is_of_language(object)) return parts.found;
    for (int place = 0; place < object->shape->prop_count; ++place) {
        const JSShapeProperty* const named = &object->shape->prop[place];
        const JSProperty* const property = &object->prop[place];
        if (named->atom == JS_ATOM_NULL) continue;
        if ((named->flags & JS_PROP_TMASK) == JS_PROP_GETSET) {
            add_accessor(&parts, "get ", named->atom, property->u.getset.getter);
            add_accessor(&parts, "set ", named->atom, property->u.getset.setter);
        } else if ((named->flags & JS_PROP_TMASK) == JS_PROP_NORMAL && JS_IsObject(property->u.value)) {
            add_part(&parts, named->atom, property->u.value);
        }
    }
    JSObject* const prototype = object->shape->proto;
    if (prototype != NULL && !is_of_language(prototype))
        add_part(&parts, JS_ATOM___proto__, JS_MKPTR(JS_TAG_OBJECT, prototype));
    if (object->class_id == JS_CLASS_BOUND_FUNCTION) {
        const JSBoundFunction* const bound = object->u.bound_function;
        add_part(&parts, JS_ATOM_target, bound->func_obj);
        add_part(&parts, JS_ATOM_this, bound->this_val);
        for (int place = 0; place < bound->argc; ++place) add_part(&parts, JS_ATOM_NULL, bound->argv[place]);
    }
    if (object->class_id == JS_CLASS_WEAKMAP) add_weak_values(&parts, object);
    const JSFunctionBytecode* const code = JS_GetFunctionBytecode(value);
    for (int place = 0; code != NULL && place < code->closure_var_count; ++place) {
        const JSValue held = *object->u.func.var_refs[place]->pvalue;
        if (JS_IsObject(held)) add_accessor(&parts, "=", code->closure_var[place].var_name, JS_VALUE_GET_OBJ(held));
    }
    return parts.found;
}

EngineValue engine_head_of(EngineValue string, uint32_t most) {
    const JSValue flat = JS_ToString(js, string);
    const JSValue head = js_sub_string(js, JS_VALUE_GET_STRING(flat), 0, min_uint32(most, engine_length_of(flat)));
    JS_FreeValue(js, flat);
    return head;
}

static uint32_t hash_text(JSValueConst value, uint32_t hash) {
    const JSValue text = JS_ToString(js, value);
    if (JS_VALUE_GET_TAG(text) == JS_TAG_STRING) hash = hash_string(JS_VALUE_GET_STRING(text), hash);
    JS_FreeValue(js, text);
    return hash;
}

// The numbers of atoms and of types differ from build to build, so an atom counts by its text and a type not at all.
static uint32_t hash_instruction(const uint8_t* at, uint32_t hash) {
    const JSOpCode* const info = &short_opcode_info(*at);
    const int has_atom = info->fmt >= OP_FMT_atom && info->fmt <= OP_FMT_atom_label_u16;
    const int is_type = *at == OP_push_i32 && (get_u32(at + 1) & 0xFF000000) == engine_type_mark;
    if (has_atom && *at != OP_set_name && *at != OP_define_class && *at != OP_throw_error) {
        const JSValue text = JS_AtomToString(js, get_u32(at + 1));
        hash = hash_text(text, hash);
        JS_FreeValue(js, text);
    }
    const int skipped = has_atom || is_type ? 5 : 1;
    return hash_string8(at + skipped, info->size - skipped, hash_string8(at, 1, hash));
}

static uint32_t hash_code(const JSFunctionBytecode* code, uint32_t hash, int has_only_marks) {
    const uint8_t* const end = code->byte_code_buf + code->byte_code_len;
    for (const uint8_t* at = code->byte_code_buf; at < end; at += short_opcode_info(*at).size) {
        if (hash_of_mark(at) != NULL) hash = hash_string8((const uint8_t*)hash_of_mark(at), sizeof hash, hash);
        if (!has_only_marks) hash = hash_instruction(at, hash);
    }
    for (int place = 0; place < code->cpool_count; ++place) {
        const JSValue constant = code->cpool[place];
        if (JS_VALUE_GET_TAG(constant) == JS_TAG_FUNCTION_BYTECODE)
            hash = hash_code(JS_VALUE_GET_PTR(constant), hash, has_only_marks);
        else if (!has_only_marks && !JS_IsObject(constant))
            hash = hash_text(constant, hash);
    }
    return hash;
}

uint32_t engine_hash_of_code(EngineValue value, uint32_t has_only_marks) {
    const JSFunctionBytecode* const code = JS_GetFunctionBytecode(value);
    return code == NULL ? 0 : hash_code(code, 1, has_only_marks) | 1;
}
