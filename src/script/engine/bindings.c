// The engine's side of interface.h. It includes QuickJS's source, since maps, closures and calls that are under way
// cannot be read through its public header.
#include <malloc.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>

#include "heap.h"
#include "interface.h"

static int is_started;

// A new context reads the clock for a seed, which nothing uses.
static int read_clock(struct timeval* time) {
    const int64_t ms = is_started ? host_now_ms() : 0;
    *time = (struct timeval){ms / 1000, ms % 1000 * 1000};
    return 0;
}

#define gettimeofday(time, zone) read_clock(time)
#define localtime_r(time, parts) ((parts)->tm_gmtoff = 0)
#include <patched_quickjs.c>
// QuickJS forbids these to itself.
#undef malloc
#undef free
#undef realloc

_Static_assert(engine_tag_int == (int)JS_TAG_INT && engine_tag_bool == (int)JS_TAG_BOOL, "");
_Static_assert(engine_tag_null == (int)JS_TAG_NULL && engine_tag_undefined == (int)JS_TAG_UNDEFINED, "");
_Static_assert(engine_tag_exception == (int)JS_TAG_EXCEPTION && engine_tag_object == (int)JS_TAG_OBJECT, "");
_Static_assert(engine_tag_name == (int)JS_TAG_CATCH_OFFSET && engine_tag_hole == (int)JS_TAG_UNINITIALIZED, "");

static JSContext* js;
static JSValue unhandled;  // A map from each rejected promise that has no handler to its reason.

static uint64_t halves(uint32_t upper, uintptr_t lower) {
    return (uint64_t)upper << 32 | lower;
}

#include "contents.h"
#include "locales.h"
#include "parts.h"
// This one needs parts.h.
#include "data.h"

static JSMapState* state_of(JSValue map) {
    return JS_VALUE_GET_OBJ(map)->u.map_state;
}

static void* allocate_counted(JSMallocState* state, size_t size) {
    void* const block = malloc(size);
    state->malloc_size += malloc_usable_size(block);
    return block;
}

static void free_counted(JSMallocState* state, void* block) {
    state->malloc_size -= malloc_usable_size(block);
    free(block);
}

static void* resize_counted(JSMallocState* state, void* block, size_t size) {
    if (size == 0) return free_counted(state, block), NULL;
    state->malloc_size -= malloc_usable_size(block);
    block = realloc(block, size);
    state->malloc_size += malloc_usable_size(block);
    return block;
}

static size_t size_of_block(const void* block) {
    return malloc_usable_size((void*)block);
}

static void track_rejection(JSContext* context, JSValueConst promise, JSValueConst reason, JS_BOOL is_handled,
                            void* unused) {
    JSValueConst entry[] = {promise, reason};
    JS_FreeValue(context, (is_handled ? js_map_delete : js_map_set)(context, unhandled, 2, entry, 0));
}

void engine_start(void) {
    static const JSMallocFunctions heap = {allocate_counted, free_counted, resize_counted, size_of_block};
    js = JS_NewContext(JS_NewRuntime2(&heap, NULL));
    JS_SetStripInfo(js->rt, JS_STRIP_SOURCE);
    JS_SetHostPromiseRejectionTracker(js->rt, track_rejection, NULL);
    unhandled = engine_new_collection(engine_map);
    refuse_locales();
    is_started = 1;
}

EngineAddress engine_settle(void) {
    // Looking for cycles writes to every object, all of which must then be rewound. Few events allocate this much.
    enum { between_collections = 4 << 20 };
    JS_RunGC(js->rt);
    JS_SetGCThreshold(js->rt, js->rt->malloc_state.malloc_size + between_collections);
    return (uintptr_t)settle_heap();
}

EngineAddress engine_allocate(uint32_t size) {
    return (uintptr_t)malloc(size);
}

EngineValue engine_keep(EngineValue value) {
    return JS_DupValue(js, value);
}

void engine_release(EngineValue value) {
    JS_FreeValue(js, value);
}

EngineValue engine_evaluate(EngineAddress code, uint32_t size) {
    const JSValue result = JS_Eval(js, (char*)code, size, "bundle", JS_EVAL_TYPE_GLOBAL | JS_EVAL_FLAG_STRICT);
    free((char*)code);
    return result;
}

EngineValue engine_new_string(EngineAddress text, uint32_t size) {
    const JSValue string = JS_NewStringLen(js, (char*)text, size);
    free((char*)text);
    return string;
}

EngineName engine_new_name(EngineAddress text, uint32_t size) {
    return JS_ValueToAtom(js, engine_new_string(text, size));
}

EngineValue engine_string_of_name(EngineName name) {
    return JS_AtomToString(js, name);
}

static JSValue call_host(JSContext* context, JSValueConst self, int count, JSValueConst* arguments, int number) {
    return host_call(number, count, (uintptr_t)arguments);
}

EngineValue engine_new_host_function(uint32_t number) {
    return JS_NewCFunctionMagic(js, call_host, "host", 0, JS_CFUNC_generic_magic, number);
}

EngineValue engine_call(EngineValue function, EngineValue self, EngineValue first, EngineValue second,
                        EngineValue third) {
    JSValueConst arguments[] = {first, second, third};
    return JS_Call(js, function, self, countof(arguments), arguments);
}

EngineValue engine_run_jobs(void) {
    JSContext* context;
    int outcome;
    while ((outcome = JS_ExecutePendingJob(js->rt, &context)) > 0) continue;
    return outcome < 0 ? JS_EXCEPTION : JS_UNDEFINED;
}

EngineValue engine_throw_unhandled(EngineValue harmless) {
    const uint32_t count = state_of(unhandled)->record_count;
    const JSValue entries = count == 0 ? JS_UNDEFINED : engine_flatten(unhandled);
    for (uint32_t place = 0; place < count; ++place) {
        const JSValue reason = engine_item_at(entries, 2 * place + 1);
        const int is_harmless = JS_IsObject(harmless) && JS_IsObject(reason) &&
                                JS_VALUE_GET_OBJ(reason)->shape->proto == JS_VALUE_GET_OBJ(harmless);
        if (!is_harmless) return JS_Throw(js, reason);
    }
    return JS_UNDEFINED;
}

uint64_t engine_unfinished_promises(void) {
    return halves(state_of(unhandled)->record_count, (uintptr_t)js->rt->job_list.prev);
}

EngineValue engine_throw_error(EngineValue message) {
    return JS_Throw(js, JS_CallConstructor(js, JS_GetPropertyStr(js, js->global_obj, "TypeError"), 1, &message));
}

EngineValue engine_take_exception(void) {
    return JS_GetException(js);
}

uint64_t engine_position_of_call(uint32_t level) {
    for (const JSStackFrame* frame = js->rt->current_stack_frame; frame != NULL; frame = frame->prev_frame) {
        JSFunctionBytecode* const code = JS_GetFunctionBytecode(frame->cur_func);
        if (code == NULL || level-- > 0) continue;
        // A function that has called nothing yet has no position but its start.
        const uint32_t offset = frame->cur_pc - code->byte_code_buf - 1;
        int column;
        const int line = find_line_num(js, code, offset < code->byte_code_len ? offset : -1, &column);
        return halves(line, column);
    }
    return 0;
}

EngineAddress engine_spare_stack(void) {
    static _Alignas(16) char stack[1024];
    return (uintptr_t)(stack + sizeof stack);
}

uint32_t engine_kind_of(EngineValue value) {
    if (JS_IsNumber(value)) return engine_number;
    if (JS_IsString(value)) return engine_string;
    if (JS_IsBigInt(js, value)) return engine_bigint;
    const JSClassID id = JS_GetClassID(value);
    if (id >= JS_CLASS_UINT8C_ARRAY && id <= JS_CLASS_FLOAT64_ARRAY)
        return engine_typed_array + id - JS_CLASS_UINT8C_ARRAY;
    switch (id) {
        case JS_CLASS_OBJECT:
        case JS_CLASS_ERROR:
            return engine_object;
        case JS_CLASS_ARRAY:
            return engine_array;
        case JS_CLASS_MAP:
            return engine_map;
        case JS_CLASS_SET:
            return engine_set;
        case JS_CLASS_DATE:
            return engine_date;
        default:
            return engine_other;
    }
}

EngineValue engine_new_number(double number) {
    return JS_NewFloat64(js, number);
}

double engine_number_of(EngineValue value) {
    double number = NAN;
    JS_ToFloat64(js, &number, JS_IsObject(value) ? JS_VALUE_GET_OBJ(value)->u.object_data : value);
    return number;
}

EngineValue engine_new_date(double ms) {
    return JS_NewDate(js, ms);
}

EngineValue engine_new_bigint(uint64_t bits, uint32_t is_signed) {
    return is_signed ? JS_NewBigInt64(js, bits) : JS_NewBigUint64(js, bits);
}

uint64_t engine_bits_of(EngineValue bigint) {
    int64_t bits = 0;
    JS_ToBigInt64(js, &bits, bigint);
    return bits;
}

uint32_t engine_is_same(EngineValue one, EngineValue other) {
    return JS_SameValue(js, one, other);
}

uint64_t engine_text_of(EngineValue value) {
    size_t size = 0;
    const char* const text = JS_ToCStringLen(js, &size, value);
    return halves(size, (uintptr_t)text);
}

void engine_release_text(EngineAddress text) {
    JS_FreeCString(js, (char*)text);
}

EngineValue engine_new_object(EngineValue prototype) {
    return JS_IsUndefined(prototype) ? JS_NewObject(js) : JS_NewObjectProto(js, prototype);
}

// The object is new, plain and without this property, so the general way's checks are spared.
void engine_define(EngineValue object, EngineName name, EngineValue taken) {
    add_property(js, JS_VALUE_GET_OBJ(object), name, JS_PROP_C_W_E)->u.value = taken;
}

EngineValue engine_get(EngineValue object, EngineName name) {
    return JS_GetProperty(js, object, name);
}

uint32_t engine_count_defined(EngineValue value) {
    const JSObject* const object = JS_VALUE_GET_OBJ(value);
    uint32_t count = 0;
    for (int place = 0; place < object->shape->prop_count; ++place)
        count += object->prop[place].u.value != JS_UNDEFINED;
    return count;
}

EngineName engine_stray_property_of(EngineValue value) {
    const JSObject* const object = JS_VALUE_GET_OBJ(value);
    for (int place = 0; place < object->shape->prop_count; ++place) {
        const JSAtom name = object->shape->prop[place].atom;
        if (object->class_id == JS_CLASS_ARRAY && (__JS_AtomIsTaggedInt(name) || is_property_of_match(name))) continue;
        if (holds_data(object, place)) return name;
    }
    return JS_ATOM_NULL;
}

EngineValue engine_behaviour_of(EngineValue value) {
    const JSObject* const object = JS_VALUE_GET_OBJ(value);
    const JSShape* const shape = object->shape;
    for (int place = 0; place < shape->prop_count; ++place) {
        if ((shape->prop[place].flags & JS_PROP_TMASK) == JS_PROP_GETSET)
            return JS_AtomToString(js, shape->prop[place].atom);
    }
    return has_usual_prototype(object) ? JS_UNDEFINED : JS_GetPropertyStr(js, value, "__tandemClass");
}

EngineName engine_private_field_of(EngineValue object) {
    const JSShape* const shape = JS_VALUE_GET_OBJ(object)->shape;
    for (int place = 0; place < shape->prop_count; ++place) {
        const JSAtom name = shape->prop[place].atom;
        if (name == JS_ATOM_NULL || JS_AtomGetKind(js, name) != JS_ATOM_KIND_PRIVATE) continue;
        if (string_get(js->rt->atom_array[name], 0) == '#') return name;  // A brand is named otherwise.
    }
    return JS_ATOM_NULL;
}

void engine_copy_brands(EngineValue object, EngineValue sample) {
    const JSShape* const shape = JS_VALUE_GET_OBJ(sample)->shape;
    for (int place = 0; place < shape->prop_count; ++place) {
        const JSAtom name = shape->prop[place].atom;
        if (name != JS_ATOM_NULL && JS_AtomGetKind(js, name) == JS_ATOM_KIND_PRIVATE)
            engine_define(object, name, JS_UNDEFINED);
    }
}

void engine_add_brands(EngineValue object) {
    for (JSObject* home = JS_VALUE_GET_OBJ(object)->shape->proto; home != NULL; home = home->shape->proto) {
        if (find_own_property1(home, JS_ATOM_Private_brand)) JS_AddBrand(js, object, JS_MKPTR(JS_TAG_OBJECT, home));
    }
}

void engine_prevent_extensions(EngineValue object) {
    JS_PreventExtensions(js, object);
}

EngineValue engine_new_collection(uint32_t kind) {
    if (kind == engine_array) return JS_NewArray(js);
    return js_map_constructor(js, JS_UNDEFINED, 0, NULL, kind == engine_set ? MAGIC_SET : 0);
}

void engine_add(EngineValue collection, EngineValue key, EngineValue value) {
    const uint32_t kind = engine_kind_of(collection);
    if (kind == engine_array) {
        add_fast_array_element(js, JS_VALUE_GET_OBJ(collection), key, 0);
    } else if (kind == engine_object) {
        JS_DefinePropertyValueValue(js, collection, key, value, JS_PROP_C_W_E);
    } else {
        JSValueConst entry[] = {key, value};
        JS_FreeValue(js, js_map_set(js, collection, 2, entry, kind == engine_set ? MAGIC_SET : 0));
        JS_FreeValue(js, key);
        JS_FreeValue(js, value);
    }
}

static JSValue flatten_object(JSValueConst object, JSValue flat) {
    const JSValue keys = js_object_keys(js, JS_UNDEFINED, 1, &object, JS_ITERATOR_KIND_KEY);
    for (uint32_t place = 0; place < engine_length_of(keys); ++place) {
        const JSValue key = engine_item_at(keys, place);
        const JSValue value = JS_GetPropertyValue(js, object, JS_DupValue(js, key));
        if (JS_IsException(value)) return value;
        engine_add(flat, key, JS_UNDEFINED);
        engine_add(flat, value, JS_UNDEFINED);
    }
    JS_FreeValue(js, keys);
    return flat;
}

EngineValue engine_flatten(EngineValue collection) {
    const uint32_t kind = engine_kind_of(collection);
    const JSValue flat = JS_NewArray(js);
    if (kind == engine_object) return flatten_object(collection, flat);
    struct list_head* link;
    list_for_each(link, &state_of(collection)->records) {
        const JSMapRecord* const record = list_entry(link, JSMapRecord, link);
        if (record->empty) continue;
        engine_add(flat, JS_DupValue(js, record->key), JS_UNDEFINED);
        if (kind == engine_map) engine_add(flat, JS_DupValue(js, record->value), JS_UNDEFINED);
    }
    return flat;
}

uint32_t engine_length_of(EngineValue array) {
    uint32_t length = 0;
    return js_get_length32(js, &length, array) == 0 ? length : 0;
}

EngineValue engine_item_at(EngineValue array, uint32_t place) {
    return JS_GetPropertyUint32(js, array, place);
}

EngineValue engine_new_typed_array(uint32_t kind, uint32_t length) {
    JSValueConst arguments[] = {JS_NewUint32(js, length), JS_UNDEFINED, JS_UNDEFINED};
    return JS_NewTypedArray(js, 1, arguments, kind - engine_typed_array);
}

EngineValue engine_new_view(uint32_t kind, EngineValue base, uint32_t offset, uint32_t length) {
    const JSTypedArray* const array = JS_VALUE_GET_OBJ(base)->u.typed_array;
    JSValueConst arguments[] = {JS_MKPTR(JS_TAG_OBJECT, array->buffer), JS_NewUint32(js, array->offset + offset),
                                JS_NewUint32(js, length)};
    return JS_NewTypedArray(js, countof(arguments), arguments, kind - engine_typed_array);
}

uint64_t engine_bytes_of(EngineValue typed_array) {
    const JSObject* const object = JS_VALUE_GET_OBJ(typed_array);
    return halves(object->u.array.count << typed_array_size_log2(object->class_id), (uintptr_t)object->u.array.u.ptr);
}
