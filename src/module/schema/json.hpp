// Between JSON and the field encoding. Each function appends to `out`, and leaves it as it was if there is a problem.
#pragma once

#include <span>

#include "module/schema/schema.hpp"

namespace tandem::schema {

// Lenient handling is for a sender whose types grow on their own. A null counts as left out. A struct may have unknown
// fields, but only if it has each of its own that is not optional, since otherwise one may be misspelt or renamed.
// The message itself must have at least one of its own.
enum class Handling : bool { strict, lenient };

// Appends a whole message: fingerprint and body. Strict: an unknown or repeated field, a wrong type, a number out of
// range or unknown to its enum, or invalid UTF-8 is a problem. A field that is left out takes its C++ default, so that
// old clients outlive an added field. Blank text is accepted only for a message that has no fields. A byte-order mark
// is skipped.
[[nodiscard]] Problem message_from_json(const Schema& schema, const Message& message, std::string_view json,
                                        Buffer& out, Handling handling = Handling::strict);

// The same for an outside service's answer, which may have fields that the module has no use for, or be blank.
[[nodiscard]] Problem reply_from_json(const Schema& schema, const Message& message, std::string_view json, Buffer& out);

// The same for what the functions below have written. It may hold anything that a module's own values can: deep
// nesting, an infinity, a number that its enum lacks, or a date that the calendar does.
[[nodiscard]] Problem shown_value_from_json(const Schema& schema, const Message& message, std::string_view json,
                                            Buffer& out);

// These write valid JSON on one line, whatever the strings and numbers hold. An enumerator gets the number that it has
// in `current`, if that is given, since that is how a reader will take it. One that `current` lacks is given by name.
// `value` has no fingerprint: it is a process's state or a message's body.
[[nodiscard]] Problem value_to_json(const Schema& schema, TypeId type, ByteView value, Buffer& out,
                                    const Schema* current = nullptr);
// For people: as value_to_json and message_to_json, with each enumerator's name in place of its number.
[[nodiscard]] Problem value_with_names(const Schema& schema, TypeId type, ByteView value, Buffer& out);
[[nodiscard]] Problem message_with_names(const Schema& schema, ByteView message, Buffer& out);
// As value_with_names, but no two values look alike: a text that is not UTF-8 is a list of its bytes.
[[nodiscard]] Problem value_to_exact_json(const Schema& schema, TypeId type, ByteView value, Buffer& out);
// Of a struct, only the fields that have these names.
[[nodiscard]] Problem fields_to_json(const Schema& schema, TypeId type, ByteView value,
                                     std::span<const std::string> names, Buffer& out, const Schema* current);
// Writes {"type":"Reading","body":{...}}. A fingerprint that this schema does not know is a problem.
[[nodiscard]] Problem message_to_json(const Schema& schema, ByteView message, Buffer& out,
                                      const Schema* current = nullptr);

// Writes a quoted JSON string. Bytes that are not UTF-8 become U+FFFD.
void append_json_string(std::string_view text, Buffer& out);
// One that is not finite becomes a string. One beyond 2^53 never looks like an integer, which readers keep in a type of
// its own.
void append_json_real(double number, Buffer& out);

}  // namespace tandem::schema
