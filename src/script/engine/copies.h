// Deep copies and comparisons of plain data, at a tenth of what they cost in JavaScript. No script's code runs.
// This file is a part of bindings.c, as it needs QuickJS's insides.
#pragma once

enum { deepest_copy = 100 };  // What lies deeper, or holds itself, is shared and counts as the same.

static int is_typed_array(uint32_t kind) {
    return kind >= engine_typed_array;
}

static int has_entries(uint32_t kind) {
    return kind == engine_map || kind == engine_set;
}

static int is_own_value(const JSObject* object, int place) {
    return holds_data(object, place) && (object->shape->prop[place].flags & JS_PROP_TMASK) == JS_PROP_NORMAL;
}

static JSValue copy_to_depth(JSValueConst value, int depth) {
    const uint32_t kind = engine_kind_of(value);
    if (!JS_IsObject(value) || kind == engine_other || depth == deepest_copy) return JS_DupValue(js, value);
    static JSValue holders[deepest_copy];
    for (int outer = 0; outer < depth; ++outer) {
        if (holders[outer] == value) return JS_DupValue(js, value);
    }
    holders[depth] = value;
    if (kind == engine_date) return engine_new_date(engine_number_of(value));
    if (is_typed_array(kind)) {
        JSValueConst arguments[] = {value, JS_UNDEFINED, JS_UNDEFINED};
        return JS_NewTypedArray(js, 1, arguments, kind - engine_typed_array);
    }
    if (kind == engine_object) {
        const JSObject* const object = JS_VALUE_GET_OBJ(value);
        const JSValue copy = JS_NewObject(js);
        for (int place = 0; place < object->shape->prop_count; ++place) {
            if (is_own_value(object, place))
                engine_define(copy, object->shape->prop[place].atom, copy_to_depth(object->prop[place].u.value, depth + 1));
        }
        return copy;
    }
    const JSValue copy = engine_new_collection(kind);
    const JSValue items = has_entries(kind) ? engine_flatten(value) : JS_DupValue(js, value);
    for (uint32_t place = 0, count = engine_length_of(items); place < count; ++place) {
        const JSValue key = kind == engine_map ? engine_item_at(items, place++) : JS_UNDEFINED;
        const JSValue item = engine_item_at(items, place);
        const JSValue its_copy = copy_to_depth(item, depth + 1);
        kind == engine_map ? engine_add(copy, key, its_copy) : engine_add(copy, its_copy, JS_UNDEFINED);
        JS_FreeValue(js, item);
    }
    JS_FreeValue(js, items);
    return copy;
}

EngineValue engine_copy_of(EngineValue value) {
    return copy_to_depth(value, 0);
}

static int are_alike(JSValueConst one, JSValueConst other, int depth);

static int have_like_fields(const JSObject* one, JSObject* other, int depth) {
    int unmatched = 0;
    for (int place = 0; place < other->shape->prop_count; ++place) unmatched += is_own_value(other, place);
    for (int place = 0; place < one->shape->prop_count; ++place) {
        if (!is_own_value(one, place)) continue;
        JSProperty* theirs;
        const JSShapeProperty* const named = find_own_property(&theirs, other, one->shape->prop[place].atom);
        if (named == NULL || (named->flags & JS_PROP_TMASK) != JS_PROP_NORMAL) return 0;
        if (!are_alike(one->prop[place].u.value, theirs->u.value, depth + 1)) return 0;
        --unmatched;
    }
    return unmatched == 0;
}

// Takes both arrays.
static int have_like_items(JSValue ones, JSValue others, int depth) {
    const uint32_t count = engine_length_of(ones);
    int is_alike = count == engine_length_of(others);
    for (uint32_t place = 0; is_alike && place < count; ++place) {
        const JSValue one = engine_item_at(ones, place), other = engine_item_at(others, place);
        is_alike = are_alike(one, other, depth + 1);
        JS_FreeValue(js, one);
        JS_FreeValue(js, other);
    }
    JS_FreeValue(js, ones);
    JS_FreeValue(js, others);
    return is_alike;
}

static int are_alike(JSValueConst one, JSValueConst other, int depth) {
    if (JS_SameValue(js, one, other) || depth == deepest_copy) return 1;
    const uint32_t kind = engine_kind_of(one);
    if (!JS_IsObject(one) || kind == engine_other || kind != engine_kind_of(other)) return 0;
    if (kind == engine_object) return have_like_fields(JS_VALUE_GET_OBJ(one), JS_VALUE_GET_OBJ(other), depth);
    if (kind == engine_date)
        return JS_SameValue(js, JS_VALUE_GET_OBJ(one)->u.object_data, JS_VALUE_GET_OBJ(other)->u.object_data);
    if (has_entries(kind)) return have_like_items(engine_flatten(one), engine_flatten(other), depth);
    if (kind == engine_array) return have_like_items(JS_DupValue(js, one), JS_DupValue(js, other), depth);
    const uint64_t ones = engine_bytes_of(one), others = engine_bytes_of(other);
    return ones >> 32 == others >> 32 && memcmp((void*)(uintptr_t)ones, (void*)(uintptr_t)others, ones >> 32) == 0;
}

uint32_t engine_are_alike(EngineValue one, EngineValue other) {
    return are_alike(one, other, 0);
}
