// Goes through a unit's bytes beside its notes, with no engine.
#pragma once

#include <functional>

#include "script/values.hpp"

namespace tandem::script {

using MeetObject = std::function<void(TypeId type, Notes::Cursor::Noted noted)>;

// Passes over one value, and gives its notes to another cursor.
void transcribe(const Shapes& shapes, ValueReader& reader, TypeId id, Notes::Cursor& from, Notes::Cursor& to,
                const MeetObject& meet = {}, Width width = Width::compact);

}  // namespace tandem::script
