// What a deploy over a module with TypeScript needs beside precautions.hpp. No replay depends on these rules either.
#pragma once

#include "module/schema/precautions.hpp"

namespace tandem::schema {

// What only the program's author can know.
struct Confirmations {
    bool shared_objects = false;  // It no longer counts on the copies of objects that a module of 0.6 kept.
    bool same_numbers = false;    // No member of an enum has another number than in the running module of 0.6.0.
};

// For a module that the cluster has not run before.
[[nodiscard]] Problem check_confirmations(const Schema& running, const Schema& next, Confirmations confirmed);
// A field that is reset would leave the notes on its objects to others.
[[nodiscard]] Problem check_resets_of_shared_objects(const DeployPlan& plan);
// A reset does not reach the messages in a journal, and their rehearsal cannot tell one unit from another.
[[nodiscard]] Problem check_resets_of_held_messages(const DeployPlan& plan);
// A conversion gives an added field the bytes of its initial value, and so a copy of each object in that.
[[nodiscard]] Problem check_added_shared_objects(const DeployPlan& plan);

// The operator's drops, and the notes on objects wherever `next` has no use for them: in C++, in a module of 0.6, or in
// a class that can no longer hold objects.
std::vector<std::string> with_unused_notes(const Schema& running, const Schema& next, Drops drops);

// A message that only `ctx.receive` takes is refused wherever no handler waits.
[[nodiscard]] Problem check_handlers_replaced_by_receives(const DeployPlan& plan);

}  // namespace tandem::schema
