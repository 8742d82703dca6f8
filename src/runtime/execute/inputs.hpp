// Takes a client's input exactly once. Only an input that is answered Saved, Queued or Withheld has any effect, and a
// repeat is acknowledged only if nothing shows it to differ from the input that was applied.
#pragma once

#include "runtime/execute/turn.hpp"

namespace tandem::runtime {

// `notes` are frames of input_note::Any.
void take_input(Turn& turn, Subscriber client, const request::Input& input, ByteView notes);
// For a shard that is held, which keeps an admin's input as mail. Any other is in its log all the same, and may repeat
// an erased one.
void take_held_input(Turn& turn, Subscriber client, const request::Input& input, ByteView notes);

// Takes the inputs of one entry as `serve` would. Most have the same notes as the one before, and it reads those once.
class InputsOfEntry {
public:
    // The request's payload must begin with the tag of a request::Input, and must outlast this object.
    void take(Turn& turn, const event::Request& request);

private:
    [[nodiscard]] bool keep_notes(ByteView notes);

    ByteView bytes_;
    InputNotes notes_;
    OwnerId owner_ = notes_.owner();
};

}  // namespace tandem::runtime
