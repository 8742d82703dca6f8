// The node converts each typed copy of an object by itself, and knows nothing of notes. These are the units that the
// engine must therefore see when a deploy has changed a state's type.
#pragma once

#include "script/note_store.hpp"

namespace tandem::script {

struct Revision {
    // The units of one batch are loaded in one event.
    using Batches = std::vector<std::vector<std::string>>;

    Revision() = default;
    Revision(const Shapes& shapes, const State& state, NoteStore notes);

    // An object in each had a field that its type declares only now. The bytes have a default in place of its value.
    Batches to_rewrite;
    // An object lies among these as two types, and may no longer fit both.
    Batches to_try;
};

}  // namespace tandem::script
