// What tells one client's input from another's. Shards store these hashes, so they can never change.
#pragma once

#include <string_view>

#include "protocol/input_notes.hpp"
#include "protocol/requests.hpp"

namespace tandem::gateway {

// Of a message's name and its JSON value, whatever the spacing, escapes and order of members, and whatever the module.
// `sender` is mixed in if it is not empty. Throws a Refusal unless the text is JSON, or blank.
struct JsonDigests {
    InputDigest by_value = 0;
    InputDigest former = 0;  // As before protocol 8. It differs only for a number that has several spellings.
};
JsonDigests digests_of_json(std::string_view message_name, std::string_view json, std::string_view sender = {});

// The header Idempotency-Key is a string of RFC 8941, but is often written without the quotes. Throws a Refusal if it
// is empty.
std::string unquoted_key(std::string_view header);
KeyId key_id(std::string_view key);
// For a key that is not in a header, and so is never quoted.
void name_by_key(std::string_view key, request::Input& input, InputNotes& notes);

}  // namespace tandem::gateway
