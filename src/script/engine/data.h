// Reads, edits and compares plain data. No script's code runs.
// This file is a part of bindings.c, as it needs QuickJS's insides.
#pragma once

enum { deepest_comparison = 100 };  // What lies deeper, or holds itself, counts as the same.

static int has_entries(uint32_t kind) {
    return kind == engine_map || kind == engine_set;
}

static int is_own_value(const JSObject* object, int place) {
    return holds_data(object, place) && (object->shape->prop[place].flags & JS_PROP_TMASK) == JS_PROP_NORMAL;
}

static int has_usual_prototype(const JSObject* object) {
    return object->shape->proto == JS_VALUE_GET_OBJ(js->class_proto[object->class_id]);
}

// Whether Object.entries would give it with no getter, also if it is undefined.
static int is_field(const JSShapeProperty* named) {
    return named->atom != JS_ATOM_NULL &&
           (named->flags & (JS_PROP_TMASK | JS_PROP_ENUMERABLE)) == (JS_PROP_NORMAL | JS_PROP_ENUMERABLE) &&
           JS_AtomIsString(js, named->atom);
}

// As after `byId[1e9] = order`. Listing its items would use up the memory.
static int is_sparse(JSValueConst value) {
    const JSObject* const array = JS_VALUE_GET_OBJ(value);
    if (array->class_id != JS_CLASS_ARRAY) return 0;
    return engine_length_of(value) > (array->fast_array ? array->u.array.count : array->shape->prop_count) + 65536;
}

// A pattern's match is an array with these, and is commonly kept as a list of strings.
static int is_property_of_match(JSAtom name) {
    return name == JS_ATOM_index || name == JS_ATOM_input || name == JS_ATOM_groups || name == JS_ATOM_indices;
}

uint32_t engine_is_bare(EngineValue value) {
    const JSObject* const object = JS_VALUE_GET_OBJ(value);
    const int is_array = object->class_id == JS_CLASS_ARRAY;
    if (is_array && (!object->fast_array || object->prop[0].u.value != JS_NewInt32(js, object->u.array.count))) return 0;
    return object->extensible && has_usual_prototype(object) && object->shape->prop_count == is_array;
}

uint32_t engine_hides_some(EngineValue value) {
    const JSObject* const object = JS_VALUE_GET_OBJ(value);
    for (int place = 0; place < object->shape->prop_count; ++place) {
        const JSShapeProperty* const named = &object->shape->prop[place];
        if (named->atom == JS_ATOM_NULL) continue;
        if (object->class_id == JS_CLASS_OBJECT || object->class_id == JS_CLASS_ERROR) {
            if (!is_field(named) || (object->extensible && named->flags != JS_PROP_C_W_E)) return 1;
        } else if (named->flags & JS_PROP_ENUMERABLE) {  // The others are a length, or runtime/variables.ts's.
            const int is_item = __JS_AtomIsTaggedInt(named->atom) || is_property_of_match(named->atom);
            if (object->class_id != JS_CLASS_ARRAY || !is_item || !is_field(named)) return 1;
        }
    }
    return is_sparse(value);
}

uint32_t engine_is_of_class(EngineValue value) {
    const JSObject* const object = JS_VALUE_GET_OBJ(value);
    return object->class_id == JS_CLASS_ERROR || (object->shape->proto != NULL && !has_usual_prototype(object));
}

uint64_t engine_usual_fields_of(EngineValue value, EngineAddress names, uint32_t count) {
    const JSObject* const object = JS_VALUE_GET_OBJ(value);
    if (!JS_IsObject(value) || object->class_id != JS_CLASS_OBJECT || !object->extensible || count > 32 ||
        !has_usual_prototype(object))
        return 0;
    uint32_t present = 0;
    for (uint32_t place = 0, rank = 0; place < object->shape->prop_count; ++place, ++rank) {
        const JSShapeProperty* const named = &object->shape->prop[place];
        while (rank < count && ((const JSAtom*)names)[rank] != named->atom) ++rank;
        if (rank == count || named->flags != JS_PROP_C_W_E || object->prop[place].u.value == JS_UNDEFINED) return 0;
        present |= 1U << rank;
    }
    _Static_assert(sizeof *object->prop == sizeof(JSValue), "");
    return halves(present, (uintptr_t)object->prop);
}

uint64_t engine_new_like(EngineValue sample) {
    const JSValue made = JS_NewObjectFromShape(js, js_dup_shape(JS_VALUE_GET_OBJ(sample)->shape), JS_CLASS_OBJECT);
    return halves((uintptr_t)JS_VALUE_GET_OBJ(made), (uintptr_t)JS_VALUE_GET_OBJ(made)->prop);
}

uint32_t engine_have_same_keys(EngineValue one, EngineValue other) {
    const JSObject *const first = JS_VALUE_GET_OBJ(one), *const second = JS_VALUE_GET_OBJ(other);
    return first->shape == second->shape && first->extensible == second->extensible;
}

static JSValue* listed;  // Room for the contents of one object.

static uint32_t list_contents(JSValueConst value) {
    JSObject* const object = JS_VALUE_GET_OBJ(value);
    const uint32_t kind = engine_kind_of(value);
    const uint32_t length = kind == engine_array && !is_sparse(value) ? engine_length_of(value) : 0;
    const uint32_t entries = has_entries(kind) ? object->u.map_state->record_count : object->shape->prop_count;
    listed = realloc(listed, max_uint32(length, 2 * entries) * sizeof *listed);
    uint32_t count = 0;
    for (; object->fast_array && count < min_uint32(length, object->u.array.count); ++count)
        listed[count] = object->u.array.u.values[count];
    for (JSProperty* item; count < length; ++count) {
        const JSShapeProperty* const named = find_own_property(&item, object, __JS_AtomFromUInt32(count));
        listed[count] = named == NULL ? JS_UNINITIALIZED : is_field(named) ? item->u.value : JS_UNDEFINED;
    }
    for (int place = 0; kind == engine_object && place < object->shape->prop_count; ++place) {
        if (!is_field(&object->shape->prop[place])) continue;
        listed[count++] = JS_MKVAL(engine_tag_name, object->shape->prop[place].atom);
        listed[count++] = object->prop[place].u.value;
    }
    if (!has_entries(kind)) return count;
    struct list_head* link;
    list_for_each(link, &object->u.map_state->records) {
        const JSMapRecord* const record = list_entry(link, JSMapRecord, link);
        if (record->empty) continue;
        listed[count++] = record->key;
        if (kind == engine_map) listed[count++] = record->value;
    }
    return count;
}

uint64_t engine_contents_of(EngineValue value, uint32_t keeps) {
    JSObject* const object = JS_VALUE_GET_OBJ(value);
    const uint32_t kind = engine_kind_of(value);
    if (kind >= engine_typed_array) return engine_bytes_of(value);
    if (kind == engine_date) return halves(sizeof(JSValue), (uintptr_t)&object->u.object_data);
    const int is_in_a_row = object->fast_array && engine_length_of(value) == object->u.array.count;
    const uint32_t count = is_in_a_row ? object->u.array.count : list_contents(value);
    const JSValue* const parts = is_in_a_row ? object->u.array.u.values : listed;
    for (uint32_t place = 0; keeps && place < count; ++place) {
        if (JS_VALUE_GET_TAG(parts[place]) == engine_tag_name) JS_DupAtom(js, JS_VALUE_GET_INT(parts[place]));
        JS_DupValue(js, parts[place]);
    }
    return halves(count * sizeof *parts, (uintptr_t)parts);
}

uint32_t engine_traits_of(EngineValue value) {
    const JSObject* const object = JS_VALUE_GET_OBJ(value);
    const uint32_t traits = object->shape->proto == NULL ? engine_has_no_prototype : 0;
    if (object->extensible) return traits;
    uint32_t flags = object->fast_array && object->u.array.count > 0 ? JS_PROP_C_W_E : 0;
    for (int place = 0; place < object->shape->prop_count; ++place) {
        if (object->shape->prop[place].atom != JS_ATOM_NULL) flags |= object->shape->prop[place].flags;
    }
    if (flags & JS_PROP_CONFIGURABLE) return traits | engine_is_closed;
    return traits | (flags & JS_PROP_WRITABLE ? engine_is_sealed : engine_is_frozen);
}

void engine_set_traits(EngineValue value, uint32_t traits) {
    JSObject* const object = JS_VALUE_GET_OBJ(value);
    if (!object->extensible) js_shape_prepare_update(js, object, NULL);
    for (int place = 0; !object->extensible && place < object->shape->prop_count; ++place) {
        JSShapeProperty* const named = &object->shape->prop[place];
        if (is_field(named)) named->flags |= JS_PROP_C_W_E;
        if (named->flags & JS_PROP_LENGTH) named->flags |= JS_PROP_WRITABLE;
    }
    object->extensible = 1;
    if ((object->shape->proto == NULL) != ((traits & engine_has_no_prototype) != 0))
        JS_SetPrototype(js, value, object->shape->proto == NULL ? js->class_proto[object->class_id] : JS_NULL);
    const uint32_t lock = traits & engine_is_frozen;
    if (lock == engine_is_closed) JS_PreventExtensions(js, value);
    if (lock > engine_is_closed) js_object_seal(js, JS_UNDEFINED, 1, &value, lock == engine_is_frozen);
}

void engine_put(EngineValue object, EngineValue key, EngineValue value) {
    const uint32_t kind = engine_kind_of(object);
    if (kind == engine_date) {
        JS_VALUE_GET_OBJ(object)->u.object_data = value;
    } else if (has_entries(kind)) {
        engine_add(object, JS_DupValue(js, key), JS_DupValue(js, value));
    } else {
        const JSAtom name = kind == engine_array ? __JS_AtomFromUInt32(JS_VALUE_GET_INT(key)) : JS_VALUE_GET_INT(key);
        const int is_hole = JS_IsUninitialized(value);
        JS_DefinePropertyValue(js, object, name, is_hole ? JS_UNDEFINED : JS_DupValue(js, value), JS_PROP_C_W_E);
        if (is_hole) delete_property(js, JS_VALUE_GET_OBJ(object), name);
    }
}

void engine_remove(EngineValue object, EngineValue key) {
    const uint32_t kind = engine_kind_of(object);
    if (kind == engine_array) JS_SetProperty(js, object, JS_ATOM_length, key);
    if (kind == engine_object) delete_property(js, JS_VALUE_GET_OBJ(object), JS_VALUE_GET_INT(key));
    if (has_entries(kind)) js_map_delete(js, object, 1, &key, kind == engine_set ? MAGIC_SET : 0);
}

uint32_t engine_serial_at(EngineValue collection, uint32_t place) {
    JSMapState* const map = JS_VALUE_GET_OBJ(collection)->u.map_state;
    if (place >= map->record_count) return map->next_serial;
    for (struct list_head* link = map->records.next;; link = link->next) {
        const JSMapRecord* const record = list_entry(link, JSMapRecord, link);
        if (!record->empty && place-- == 0) return record->serial;
    }
}

uint32_t engine_count_entries_before(EngineValue collection, uint32_t serial) {
    JSMapState* const map = JS_VALUE_GET_OBJ(collection)->u.map_state;
    uint32_t count = map->record_count;
    struct list_head* link;
    list_for_each_prev(link, &map->records) {
        const JSMapRecord* const record = list_entry(link, JSMapRecord, link);
        if (record->serial < serial) break;
        count -= !record->empty;
    }
    return count;
}

// An iterator has a reference to its entry, which stays in the list even if it is deleted.
uint32_t engine_is_in_loop(EngineValue collection) {
    struct list_head* link;
    list_for_each(link, &JS_VALUE_GET_OBJ(collection)->u.map_state->records) {
        const JSMapRecord* const record = list_entry(link, JSMapRecord, link);
        if (record->empty || record->ref_count > 1) return 1;
    }
    return 0;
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
    if (JS_SameValue(js, one, other) || depth == deepest_comparison) return 1;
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
