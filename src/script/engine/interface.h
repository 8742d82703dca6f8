// All that passes between the engine and the C++ around it. Both sides include this: inside WebAssembly an EXPORT is
// `engine_NAME(...)`, and outside it is `tandem_engine_NAME(machine, ...)`.
//
// An EngineValue is QuickJS's JSValue. A function borrows its arguments unless it says that it takes them, and the
// caller owns the result. An address is a place in the machine's memory.
#pragma once

#include <stdint.h>

typedef uint64_t EngineValue;
typedef uint32_t EngineAddress;
typedef uint32_t EngineName;  // A property's name, interned.

// The upper half of a value. That of a float is none of these. bindings.c checks them against QuickJS's.
enum {
    engine_tag_object = -1,
    engine_tag_int = 0,
    engine_tag_bool = 1,
    engine_tag_null = 2,
    engine_tag_undefined = 3,
    engine_tag_hole = 4,  // In `contents_of`, for a place of an array that has no item.
    engine_tag_name = 5,  // An EngineName, as a key in `contents_of`. No script has such a value.
    engine_tag_exception = 6
};

// The compiler puts a type's number, plus this, in front of the arguments of a call such as `send`.
enum { engine_type_mark = 0x7A000000 };

typedef enum {
    engine_other,
    engine_number,
    engine_string,
    engine_bigint,
    engine_object,  // One that is none of those below, and no function.
    engine_array,
    engine_map,
    engine_set,
    engine_date,
    engine_typed_array,  // Plus its place in QuickJS's JSTypedArrayEnum.
} EngineKind;

// What an object is like apart from its contents: at most one of the first three, and perhaps the fourth.
enum { engine_is_closed = 1, engine_is_sealed = 2, engine_is_frozen = 3, engine_has_no_prototype = 4 };

#ifdef __wasm__
#define EXPORT(Result, name, ...) __attribute__((export_name(#name))) Result engine_##name(__VA_ARGS__)
#define IMPORT(Result, name, ...) __attribute__((import_name(#name))) Result host_##name(__VA_ARGS__)
#else
struct TandemMachine;
#define EXPORT(Result, name, ...) Result tandem_engine_##name(struct TandemMachine* __VA_OPT__(, ) __VA_ARGS__)
#define IMPORT(Result, name, ...) Result tandem_host_##name(struct TandemMachine* __VA_OPT__(, ) __VA_ARGS__)
#endif

// A script has called the function that `new_host_function(number)` made.
IMPORT(EngineValue, call, uint32_t number, uint32_t count, EngineAddress arguments);
IMPORT(double, now_ms);
// What `walk_from` and `look_into` find. A part has a name if it is a variable. The results mean nothing.
IMPORT(uint32_t, found_bytes, EngineAddress address, uint32_t size);
IMPORT(uint32_t, found_part, EngineAddress address, EngineName variable);

EXPORT(void, start);
// Once the program has loaded, and before its memory becomes the image. Returns the end of what is in use.
EXPORT(EngineAddress, settle);

EXPORT(EngineAddress, allocate, uint32_t size);
EXPORT(EngineValue, keep, EngineValue value);  // One more reference to it.
EXPORT(void, release, EngineValue value);
// These take the block of UTF-8, which for `evaluate` ends with a zero that `size` does not count.
EXPORT(EngineValue, evaluate, EngineAddress code, uint32_t size);
EXPORT(EngineValue, new_string, EngineAddress text, uint32_t size);
EXPORT(EngineName, new_name, EngineAddress text, uint32_t size);
EXPORT(EngineValue, string_of_name, EngineName name);

EXPORT(EngineValue, new_host_function, uint32_t number);
EXPORT(EngineValue, call, EngineValue function, EngineValue self, EngineValue first, EngineValue second,
       EngineValue third);
// Runs promises' reactions until none is left. Undefined, or an exception.
EXPORT(EngineValue, run_jobs);
// Undefined, or an exception: the reason of the first rejected promise that nothing has handled yet.
EXPORT(EngineValue, throw_unhandled, EngineValue harmless);  // It passes over reasons of that prototype.
// A number that changes when a reaction is queued, or a promise is rejected with nothing to handle it.
EXPORT(uint64_t, unfinished_promises);
EXPORT(EngineValue, throw_error, EngineValue message);
EXPORT(EngineValue, take_exception);
// After a trap: the line in the upper half and the column in the lower, of that call from the innermost. Zero past the
// last.
EXPORT(uint64_t, position_of_call, uint32_t level);
EXPORT(EngineAddress, spare_stack);  // The top of a small stack for that.

EXPORT(uint32_t, kind_of, EngineValue value);
EXPORT(EngineValue, new_number, double number);
EXPORT(double, number_of, EngineValue number_or_date);
EXPORT(EngineValue, new_date, double ms);
EXPORT(EngineValue, new_bigint, uint64_t bits, uint32_t is_signed);
EXPORT(uint64_t, bits_of, EngineValue bigint);
EXPORT(uint32_t, is_same, EngineValue one, EngineValue other);
// The size in the upper half, and in the lower the address of UTF-8 that `release_text` frees. Zero if `toString`
// threw.
EXPORT(uint64_t, text_of, EngineValue value);
EXPORT(void, release_text, EngineAddress text);

EXPORT(EngineValue, new_object, EngineValue prototype_or_undefined);
EXPORT(void, define, EngineValue object, EngineName name, EngineValue taken);
EXPORT(EngineValue, get, EngineValue object, EngineName name);
EXPORT(uint32_t, count_defined, EngineValue object);  // Its own properties that are not undefined.
// Of an array, a map, a set, a date or a typed array: a property that it has beside its contents, or zero.
EXPORT(EngineName, stray_property_of, EngineValue object);
// What it would lose as mere data: the name of an accessor of its own, or of its class if compiler/behaviour.ts has
// marked that. Otherwise undefined.
EXPORT(EngineValue, behaviour_of, EngineValue object);
EXPORT(EngineName, private_field_of, EngineValue object);  // Zero if it has none.
// Lets a new object call the #private methods that the sample can. The sample has no #private fields.
EXPORT(void, copy_brands, EngineValue object, EngineValue sample);
EXPORT(void, add_brands, EngineValue object);  // Likewise for those of its classes, with no sample.
EXPORT(void, prevent_extensions, EngineValue object);

// An array, a map or a set.
EXPORT(EngineValue, new_collection, uint32_t kind);
// Takes both. An array and a set have no use for the second. An object gets a property.
EXPORT(void, add, EngineValue collection, EngineValue item_or_key, EngineValue value);
// An array of a set's items, or of each key and then its value for a map or an object.
EXPORT(EngineValue, flatten, EngineValue collection);
EXPORT(uint32_t, length_of, EngineValue array);
EXPORT(EngineValue, item_at, EngineValue array, uint32_t place);

EXPORT(EngineValue, new_typed_array, uint32_t kind, uint32_t length);
// Of the same buffer. `offset` counts bytes from the start of `base`.
EXPORT(EngineValue, new_view, uint32_t kind, EngineValue base, uint32_t offset, uint32_t length);
// The size of its items in the upper half, and their address in the lower.
EXPORT(uint64_t, bytes_of, EngineValue typed_array);

// A walk finds each part of the heap once. It finds none that is marked as scratch, or that was there at `settle`.
// This begins one, with the value and with the part that holds the language's own objects.
EXPORT(void, walk_from, EngineValue root);
EXPORT(EngineValue, object_at, EngineAddress part);  // It is only lent, and undefined if the part is no object.
EXPORT(void, look_into, EngineAddress part);
EXPORT(void, mark_as_scratch, EngineValue value);
EXPORT(void, mark_part_as_scratch, EngineAddress part);
EXPORT(uint32_t, is_scratch, EngineValue value);
// Where a function begins, or the constructor of an object's class. Zero for any other part.
EXPORT(uint32_t, line_of_maker, EngineAddress part);

// An array of a label and then a value, for a range of the things that the value holds directly. See parts.h.
EXPORT(EngineValue, parts_of, EngineValue value, uint32_t first, uint32_t most, uint32_t opens_image);
// The same for all that an event's object holds, with its accessors, its hidden properties and its `local_prototype_of`.
EXPORT(EngineValue, all_parts_of, EngineValue object);
// While the program loads: the same for what `parts_of` leaves out. A function's variable has "=" before its name.
EXPORT(EngineValue, hidden_parts_of, EngineValue object);
// One that the event has made, as for a class within a function. It is only lent, and undefined if there is none.
EXPORT(EngineValue, local_prototype_of, EngineValue object);
EXPORT(EngineValue, head_of, EngineValue string, uint32_t most);
// Of a function's own code, without its variables' names. Zero for any other value.
EXPORT(uint32_t, hash_of_code, EngineValue value, uint32_t has_only_marks);
EXPORT(void, set_hash_of_callback, uint32_t place, uint32_t hash);  // The first time, in the order of their places.

// These take data, which is of a kind from `engine_object` on.
// The size in the upper half, and in the lower the address, of a typed array's bytes or else of values: a date's time,
// the items of an array or a set, or each key and then its value. They are valid until the next call. With `keeps`,
// the caller owns the values.
EXPORT(uint64_t, contents_of, EngineValue data, uint32_t keeps);
EXPORT(uint32_t, hides_some, EngineValue data);  // It has a getter, a #private field or the like beside its contents.
EXPORT(uint32_t, is_of_class, EngineValue data);
EXPORT(uint32_t, traits_of, EngineValue data);
EXPORT(void, set_traits, EngineValue data, uint32_t traits);
EXPORT(uint32_t, is_bare, EngineValue collection);  // It has no traits, class or hole, and no property but its length.
// The key of an array's item is its place. A date has none, and a set no value.
EXPORT(void, put, EngineValue data, EngineValue key, EngineValue value);
EXPORT(void, remove, EngineValue data, EngineValue key);  // An array also loses all later items.
// These take a map or a set, each of whose entries has a greater serial number than those that were added before it.
EXPORT(uint32_t, serial_at, EngineValue collection, uint32_t place);  // Past the end, that of the next to be added.
EXPORT(uint32_t, count_entries_before, EngineValue collection, uint32_t serial);
EXPORT(uint32_t, is_in_loop, EngineValue collection);  // An iterator has begun it, and has not come to its end.
// Zero unless the value is a plain object with no traits, whose fields are all defined, and among those names in their
// order. The upper half then has a bit for each name that it has, and the lower the address of the values.
EXPORT(uint64_t, usual_fields_of, EngineValue value, EngineAddress names, uint32_t count);
// A new object with the sample's keys: its address in the upper half, and in the lower that of its values, which the
// caller must write at once.
EXPORT(uint64_t, new_like, EngineValue sample);
// Whether two objects have the same class, traits and keys, in the same order. It may deny that of two that have.
EXPORT(uint32_t, have_same_keys, EngineValue one, EngineValue other);
// At any depth. The order of an object's fields does not count, nor does a field that is undefined.
EXPORT(uint32_t, are_alike, EngineValue one, EngineValue other);

#undef EXPORT
#undef IMPORT
