// Sends an agent's frames. Those to its own box wait in a queue, so that no handler runs inside another.
#pragma once

#include <utility>

#include "cluster/agent.hpp"
#include "cluster/frames.hpp"

namespace tandem {

class Post {
public:
    Post(BoxId self, AgentShell& shell) : self_(self), shell_(shell) {}

    template <class Frame>
    void send(BoxId to, const Frame& frame) {
        if (to == self_) return wire::put_frame<agent_frame::Any>(to_self_, frame);
        scratch_.clear();
        wire::put_frame<agent_frame::Any>(scratch_, frame);
        shell_.send(to, scratch_.view());
    }

    [[nodiscard]] bool has_own() const { return !to_self_.empty(); }
    Buffer take_own() { return std::exchange(to_self_, {}); }

private:
    BoxId self_;
    AgentShell& shell_;
    Buffer scratch_;
    Buffer to_self_;
};

// Far enough from the limits that adding or subtracting a time cannot overflow.
constexpr Instant long_ago{-Duration(std::int64_t{1} << 60)};
constexpr Instant far_ahead{Duration(std::int64_t{1} << 60)};

}  // namespace tandem
