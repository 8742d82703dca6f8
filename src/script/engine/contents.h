// Tells the host which bytes give a part of the heap its meaning, and which other parts it holds. A script cannot
// change the part without changing one of those bytes, and merely using the part changes none. script::Watch relies on
// that.
//
// The garbage collector's own marking finds the other parts, so none is missed. Counts of references and the
// collector's links are left out. This file is a part of bindings.c, as it needs QuickJS's insides. Read it again for a
// new QuickJS.
#pragma once

enum { scratch_note = 1 };
static uint32_t walk_note = scratch_note;  // Parts that the present walk has found have this note. It is odd.

#define REPORT(field) report_bytes(&(field), sizeof(field))

static void report_bytes(const void* start, size_t size) {
    if (size > 0) host_found_bytes((uintptr_t)start, size);
}

// Whatever is reported stays alive, or a different value could come to have its address.
static void report_values(const JSValue* values, size_t count) {
    for (size_t place = 0; place < count; ++place) JS_DupValue(js, values[place]);
    report_bytes(values, count * sizeof *values);
}

static void report_part(JSGCObjectHeader* part, JSAtom variable) {
    uint32_t* const note = note_of(part);
    if (is_of_image(part) || *note == scratch_note || *note == walk_note) return;
    *note = walk_note;
    ++part->ref_count;
    host_found_part((uintptr_t)part, variable);
}

// A shape is reported with its object. Code never changes, and the context is a root of its own.
static void report_child(JSRuntime* runtime, JSGCObjectHeader* child) {
    const JSGCObjectTypeEnum type = child->gc_obj_type;
    if (type != JS_GC_OBJ_TYPE_SHAPE && type != JS_GC_OBJ_TYPE_FUNCTION_BYTECODE && type != JS_GC_OBJ_TYPE_JS_CONTEXT)
        report_part(child, JS_ATOM_NULL);
}

static void report_properties(JSObject* object) {
    for (int place = 0; place < object->shape->prop_count; ++place) {
        JSShapeProperty* const named = &object->shape->prop[place];
        // Such a property is made when it is first read, which would look like a change.
        if ((named->flags & JS_PROP_TMASK) == JS_PROP_AUTOINIT)
            JS_AutoInitProperty(js, object, named->atom, &object->prop[place], named);
        if ((object->shape->prop[place].flags & JS_PROP_TMASK) == JS_PROP_NORMAL)
            JS_DupValue(js, object->prop[place].u.value);
    }
    const JSShape* const shape = object->shape;
    report_bytes(object->prop, shape->prop_count * sizeof *object->prop);
    REPORT(shape->prop_count);
    report_bytes(&shape->proto, (char*)&shape->prop[shape->prop_count] - (char*)&shape->proto);
    if (shape->proto != NULL) report_part(&shape->proto->header, JS_ATOM_NULL);
}

static void report_entries(JSMapState* map) {
    struct list_head* link;
    REPORT(map->records);
    REPORT(map->record_count);
    list_for_each(link, &map->records) {
        JSMapRecord* const record = list_entry(link, JSMapRecord, link);
        if (record->empty) continue;
        if (!map->is_weak) JS_DupValue(js, record->key);
        JS_DupValue(js, record->value);
        report_bytes(&record->link, (char*)(record + 1) - (char*)&record->link);
    }
}

// What an object of a built-in class holds apart from its properties.
static void report_inside(JSObject* object) {
    const JSClassID id = object->class_id;
    JSClassFinalizer* const finalizer = js->rt->class_array[id].finalizer;
    if (finalizer == js_array_finalizer) {
        report_values(object->u.array.u.values, object->u.array.count);
    } else if (finalizer == js_map_finalizer) {
        report_entries(object->u.map_state);
    } else if (finalizer == js_array_buffer_finalizer) {
        REPORT(object->u.array_buffer->byte_length);
        report_bytes(object->u.array_buffer->data, object->u.array_buffer->byte_length);
    } else if (finalizer == js_bytecode_function_finalizer) {
        // Marking would find these too, but not their names.
        const JSFunctionBytecode* const code = object->u.func.function_bytecode;
        for (int place = 0; place < code->closure_var_count; ++place)
            report_part(&object->u.func.var_refs[place]->header, code->closure_var[place].var_name);
    } else if (id >= JS_CLASS_MAP_ITERATOR && finalizer != js_async_function_resolve_finalizer) {
        // Iterators, generators, proxies and promises each have one block. The classes before them have none that
        // changes.
        report_bytes(object->u.opaque, malloc_usable_size(object->u.opaque));
    }
}

static void report_object(JSObject* object) {
    report_properties(object);                // This may give it a new shape.
    report_bytes(&object->__gc_mark + 1, 1);  // Its flags.
    report_bytes(&object->shape, (char*)(object + 1) - (char*)&object->shape);
    report_inside(object);
}

// Of a generator or an async function. One that is running has called us, and so cannot go on meanwhile.
static void report_frame(JSAsyncFunctionState* call) {
    REPORT(call->is_completed);
    if (call->is_completed || call->frame.cur_sp == NULL) return;
    REPORT(call->frame.cur_pc);
    report_values(call->frame.arg_buf, call->frame.cur_sp - call->frame.arg_buf);
}

void engine_look_into(EngineAddress address) {
    JSGCObjectHeader* const part = (JSGCObjectHeader*)address;
    if (part->gc_obj_type == JS_GC_OBJ_TYPE_VAR_REF) {  // Marking passes over a variable that still lies on the stack.
        report_values(((JSVarRef*)part)->pvalue, 1);
        return JS_MarkValue(js->rt, *((JSVarRef*)part)->pvalue, report_child);
    }
    if (part->gc_obj_type == JS_GC_OBJ_TYPE_JS_OBJECT) report_object((JSObject*)part);
    if (part->gc_obj_type == JS_GC_OBJ_TYPE_ASYNC_FUNCTION) report_frame((JSAsyncFunctionState*)part);
    mark_children(js->rt, part, report_child);
}

void engine_walk_from(EngineValue root) {
    walk_note += 2;
    JS_MarkValue(js->rt, root, report_child);
    report_part(&js->header, JS_ATOM_NULL);
}

EngineValue engine_object_at(EngineAddress address) {
    const int is_object = ((JSGCObjectHeader*)address)->gc_obj_type == JS_GC_OBJ_TYPE_JS_OBJECT;
    return is_object ? JS_MKPTR(JS_TAG_OBJECT, (void*)address) : JS_UNDEFINED;
}

void engine_mark_as_scratch(EngineValue value) {
    if (JS_IsObject(value)) *note_of(JS_VALUE_GET_OBJ(value)) = scratch_note;
}

void engine_mark_part_as_scratch(EngineAddress address) {
    *note_of((void*)address) = scratch_note;
}

uint32_t engine_is_scratch(EngineValue value) {
    return JS_IsObject(value) && *note_of(JS_VALUE_GET_OBJ(value)) == scratch_note;
}

uint32_t engine_line_of_maker(EngineAddress address) {
    JSObject* object = (JSObject*)address;
    if (object->header.gc_obj_type != JS_GC_OBJ_TYPE_JS_OBJECT) return 0;
    JSFunctionBytecode* code = JS_GetFunctionBytecode(JS_MKPTR(JS_TAG_OBJECT, object));
    for (; code == NULL && object != NULL; object = object->shape->proto) {
        JSProperty* property;
        const JSShapeProperty* const named = find_own_property(&property, object, JS_ATOM_constructor);
        if (named != NULL && (named->flags & JS_PROP_TMASK) == JS_PROP_NORMAL)
            code = JS_GetFunctionBytecode(property->u.value);
    }
    int column;
    return code == NULL ? 0 : find_line_num(js, code, -1, &column);
}

#undef REPORT
