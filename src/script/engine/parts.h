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

static void add_part(JSValue parts, JSValue label, JSValueConst value) {
    engine_add(parts, label, JS_UNDEFINED);
    engine_add(parts, JS_IsUninitialized(value) ? JS_UNDEFINED : JS_DupValue(js, value), JS_UNDEFINED);
}

static void add_numbered_parts(JSValue parts, const JSObject* array) {
    for (uint32_t place = 0; place < array->u.array.count; ++place)
        add_part(parts, JS_NewInt32(js, place), array->u.array.u.values[place]);
}

// A function holds the handler's variables that it uses. They are numbered in the order of their first use.
static void add_variables(JSValue parts, const JSObject* function) {
    for (int place = 0, number = 0; place < function->u.func.function_bytecode->closure_var_count; ++place) {
        const JSVarRef* const variable = function->u.func.var_refs[place];
        if (!is_of_image(variable)) add_part(parts, JS_NewInt32(js, number++), *variable->pvalue);
    }
}

// What was there once the program had loaded has no parts, and nor has what is marked as scratch.
EngineValue engine_parts_of(EngineValue value) {
    const JSValue parts = JS_NewArray(js);
    JSObject* const object = JS_IsObject(value) ? JS_VALUE_GET_OBJ(value) : NULL;
    if (object == NULL || is_of_image(object) || *note_of(object) == scratch_note) return parts;
    if (object->class_id == JS_CLASS_ARRAY) add_numbered_parts(parts, object);
    if (js_class_has_bytecode(object->class_id)) add_variables(parts, object);
    if (object->class_id == JS_CLASS_MAP || object->class_id == JS_CLASS_SET) {
        const JSValue flat = engine_flatten(value);
        add_numbered_parts(parts, JS_VALUE_GET_OBJ(flat));
        JS_FreeValue(js, flat);
    }
    for (int place = 0; place < object->shape->prop_count; ++place) {
        const JSShapeProperty* const named = &object->shape->prop[place];
        if (holds_data(object, place) && (named->flags & JS_PROP_TMASK) == JS_PROP_NORMAL)
            add_part(parts, JS_AtomToString(js, named->atom), object->prop[place].u.value);
    }
    return parts;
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

static uint32_t hash_code(const JSFunctionBytecode* code, uint32_t hash) {
    const uint8_t* const end = code->byte_code_buf + code->byte_code_len;
    for (const uint8_t* at = code->byte_code_buf; at < end; at += short_opcode_info(*at).size)
        hash = hash_instruction(at, hash);
    for (int place = 0; place < code->cpool_count; ++place) {
        const JSValue constant = code->cpool[place];
        if (JS_VALUE_GET_TAG(constant) == JS_TAG_FUNCTION_BYTECODE)
            hash = hash_code(JS_VALUE_GET_PTR(constant), hash);
        else if (!JS_IsObject(constant))
            hash = hash_text(constant, hash);
    }
    return hash;
}

uint32_t engine_hash_of_code(EngineValue value) {
    const JSFunctionBytecode* const code = JS_GetFunctionBytecode(value);
    return code == NULL ? 0 : hash_code(code, 1) | 1;
}
