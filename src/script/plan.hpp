// All that `tandem build` makes of a TypeScript program: its types, its processes and its JavaScript.
// compiler/plan.ts writes these structs, field by field in this order. A module holds its plan and the code that reads
// it, so the layout is no format: it may change freely.
#pragma once

#include <optional>
#include <tandem/description.hpp>

namespace tandem::script {

using description::Kind;
using description::TypeId;

// What a value is in JavaScript, where its kind leaves that open.
enum class Form : std::uint8_t {
    usual,        // A number, an array, a Map, or `undefined` for an empty optional.
    bigint,       // Of an integer.
    date,         // Of an integer.
    typed_array,  // Of a list.
    record,       // Of a map: a plain object.
    store,        // Of a map, which stays outside the engine.
    null,         // Of an optional.
};

struct Shape {
    description::Type type;
    Form form = Form::usual;
    // Unless both are empty, a value must be one of them. A boolean counts as 0 or 1.
    std::vector<double> numbers;
    std::vector<std::string> texts;
    std::string choices;                               // The same, as TypeScript spells them.
    std::string enum_name;                             // Of a numeric enum,
    std::vector<description::Enumerator> enumerators;  // and its members.
    // Members of enums that it knows only by number, in its fields' names or as its values. Each is named
    // "Enum.member".
    std::vector<description::Enumerator> numbered_members;
    std::string tag;                       // Of a variant: the field that tells its structs apart.
    std::vector<std::uint32_t> key_order;  // Of a struct whose object has its fields in another order: their places.
};
TANDEM_FIELDS(Shape, type, form, numbers, texts, choices, enum_name, enumerators, numbered_members, tag, key_order)

// A handler, or a hook that takes an earlier state.
struct Method {
    std::string name;
    std::string place;  // Its file and line.
    TypeId takes = 0;
    std::optional<TypeId> reply;
    bool is_async = false;
    bool takes_late_replies = false;
};
TANDEM_FIELDS(Method, name, place, takes, reply, is_async, takes_late_replies)

struct ProcessPlan {
    std::string name;
    TypeId state = 0;
    std::vector<Method> handlers;
    std::vector<Method> hooks;
    std::vector<TypeId> parts_of_asks;  // What it accepts for the sake of its async handlers.
    std::vector<TypeId> receives;       // With `ctx.receive`.
    std::vector<TypeId> internal;
    std::vector<TypeId> starts_on;
    std::vector<std::string> ignores_late;  // The names of replies.
    std::uint64_t keep_output_seconds = 0;
    std::optional<std::uint64_t> keep_output_records;
};
TANDEM_FIELDS(ProcessPlan, name, state, handlers, hooks, parts_of_asks, receives, internal, starts_on, ignores_late,
              keep_output_seconds, keep_output_records)

struct TablePlan {
    std::string name;
    TypeId value = 0;
    std::string initial;  // Its fields but the Stores, until it is first set.
};
TANDEM_FIELDS(TablePlan, name, value, initial)

struct ServicePlan {
    std::string name;
    TypeId request = 0;
    TypeId reply = 0;
    bool is_harmless_to_repeat = false;
};
TANDEM_FIELDS(ServicePlan, name, request, reply, is_harmless_to_repeat)

struct MessageHookPlan {
    TypeId earlier = 0;
    TypeId later = 0;
};
TANDEM_FIELDS(MessageHookPlan, earlier, later)

// From this place in the JavaScript on, the code comes from that line of the source. Lines and columns count from 1.
struct Origin {
    std::uint32_t line = 0;
    std::uint32_t column = 0;
    std::uint32_t file = 0;
    std::uint32_t source_line = 0;  // Zero for Tandem's own code.
};
TANDEM_FIELDS(Origin, line, column, file, source_line)

struct File {
    std::string name;
    std::string package;      // Empty for the user's own files.
    bool is_scratch = false;  // What its code keeps may be forgotten.
    std::uint32_t hash = 0;   // Of its package's code, or of its own if it is JavaScript. Otherwise zero.
};
TANDEM_FIELDS(File, name, package, is_scratch, hash)

// The types that Tandem itself needs.
struct OwnTypes {
    TypeId timer = 0;
    TypeId asker = 0;
    TypeId exited = 0;
    TypeId undelivered = 0;
    TypeId awaited = 0;     // The purpose of an async handler's ask, and the message of its sleep.
    TypeId flows = 0;       // The last field of a process that has async handlers.
    TypeId notes = 0;       // The field before that, in a process that can hold objects.
    TypeId key_orders = 0;  // The same field as 0.6.1 had it, in the state that a hook takes.
};
TANDEM_FIELDS(OwnTypes, timer, asker, exited, undelivered, awaited, flows, notes, key_orders)

struct Plan {
    std::vector<Shape> shapes;
    OwnTypes own;
    std::vector<ProcessPlan> processes;
    std::vector<TypeId> sendable;
    std::vector<TypeId> emitted;
    std::vector<TypeId> only_replies;  // The program sends these in no other way.
    std::vector<TablePlan> tables;
    std::vector<ServicePlan> services;
    std::vector<MessageHookPlan> message_hooks;
    bool reads_caller = false;
    bool uses_signals = false;
    bool deletes_properties = false;  // Some code has the operator `delete`.
    std::string code;
    std::vector<File> files;
    std::vector<Origin> origins;  // In order.
};
TANDEM_FIELDS(Plan, shapes, own, processes, sendable, emitted, only_replies, tables, services, message_hooks,
              reads_caller, uses_signals, deletes_properties, code, files, origins)

}  // namespace tandem::script
