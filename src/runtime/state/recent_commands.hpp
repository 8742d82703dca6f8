// The latest fenced commands that a shard has carried out. They show whether one that arrives has been overtaken.
#pragma once

#include <algorithm>
#include <span>

#include "protocol/requests.hpp"

namespace tandem::runtime {

struct RecentCommands {
    enum class Verdict : std::uint8_t {
        is_new,
        is_repeat,  // The same command, and no other on its subject, has been carried out since its fence.
        is_late,
    };
    struct Command {
        wire::Fixed64 subject{};
        wire::Fixed64 digest{};  // Zero for a raise of a position. Two of those do the same in either order.
        friend bool operator==(const Command&, const Command&) = default;
    };

    static constexpr std::size_t most_kept = 256;
    static constexpr Duration fence_life = std::chrono::seconds(10);  // No gateway waits longer for the answer.

    std::uint64_t count = 0;
    std::vector<Command> latest;  // Oldest first.

    // A count after which no command on the subject has come. It serves as a fence, and as the subject's version, since
    // commands on other subjects move it only now and then. The subject zero stands for all commands but raises, which
    // a bridge sends all the time.
    [[nodiscard]] std::uint64_t version_of(wire::Fixed64 subject) const {
        constexpr std::size_t step = most_kept / 4;
        std::uint64_t version = count;
        for (auto command = latest.rbegin(); command != latest.rend() && version % step != 0; ++command, --version) {
            if (subject == wire::Fixed64{} ? command->digest != wire::Fixed64{} : command->subject == subject) break;
        }
        return version;
    }

    // Remembers the command if it is new.
    Verdict take(const request::Fenced& fenced, WallTime now) {
        if (!fenced.fence || now - fence_life > fenced.fence->time || fenced.fence->commands > count ||
            count - fenced.fence->commands > latest.size()) {
            return Verdict::is_late;
        }
        const bool is_raise = request::is_any_of<request::RaisePosition, request::RaiseOwnPosition>(fenced.command);
        const Command command{fenced.subject, wire::Fixed64{is_raise ? 0 : hash64(fenced.command)}};
        Verdict verdict = Verdict::is_new;
        for (const Command& since : std::span(latest).last(count - fenced.fence->commands)) {
            if (since.subject != command.subject) continue;
            if (since != command) return Verdict::is_late;
            verdict = Verdict::is_repeat;
        }
        if (verdict == Verdict::is_repeat) return verdict;
        if (latest.size() == most_kept) latest.erase(latest.begin());
        latest.push_back(command);
        ++count;
        return verdict;
    }

    friend bool operator==(const RecentCommands&, const RecentCommands&) = default;
};

}  // namespace tandem::runtime
