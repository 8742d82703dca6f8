// What a shard compares to tell whether an input under a used key is the one that used it. A repeat may come from
// another client library, another build of the program, or another token that stands for the same owner.
#pragma once

#include "gateway/services.hpp"

namespace tandem::gateway {

// For a message that came as JSON. `encoded` is what the catalog made of it, or empty.
void note_key_digests(Services& services, const Grant& token, std::string_view message_name, std::string_view json,
                      ByteView encoded, InputNotes& notes);
// For one that came in the field encoding. `schema` describes it, or is null.
void note_key_digests(Services& services, const Grant& token, const schema::Schema* schema, ByteView message,
                      InputNotes& notes);

}  // namespace tandem::gateway
