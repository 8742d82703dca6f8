// What a waiting handler's own code has written to the objects that it shares, outside `ctx.state`. The process has
// had those writes, so a deploy must keep them as it keeps the handler's calls. A journal has a digest for each event.
#pragma once

#include "script/contents.hpp"
#include "script/digest.hpp"

namespace tandem::script {

class Writes {
public:
    // The objects that count, by the numbers that the journal gives them.
    using Shared = std::vector<std::pair<std::uint32_t, Value>>;

    Writes(const Program& program, const Engine& engine) : program_(program), engine_(engine) {}

    // A step is the code between two exchanges.
    void begin_step() { ++steps_; }
    // Returns whether the edit changes anything.
    bool add(Value object, Edit edit);
    // Of those that were added, which it forgets.
    Value take_digest(const Shared& shared);

    // A rehearsal has no Sharing::Node for an object, and so finds the writes with these.
    // It watches those that the journal lists for the next event, each from when it has a number.
    void begin_event(std::vector<std::uint32_t> numbers);
    void end_step();
    void pass_exchange(const std::vector<Value>& numbered);
    [[nodiscard]] Shared watched() const;

private:
    struct Write {
        std::size_t step;
        Value object;
        Edit edit;
    };
    struct Watched {
        Value object;
        Contents contents;
    };

    const Program& program_;
    const Engine& engine_;
    std::size_t steps_ = 0;
    std::vector<Write> writes_;
    std::vector<std::uint32_t> numbers_;           // In their order.
    std::vector<Watched> watched_;                 // For the first of those.
    std::unordered_map<Value, Contents> earlier_;  // Those of the event before, so that they need no new copies.
};

}  // namespace tandem::script
