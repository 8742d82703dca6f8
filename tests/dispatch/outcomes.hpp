#pragma once

#include <string>
#include <vector>

#include "gateway/dispatch/caller.hpp"

namespace tandem {

// Notes how each call ended, as "TAG saved" and the like.
class Outcomes : public Caller {
public:
    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        note(tag,
             std::visit(wire::Overloaded{[](const answer::Saved&) { return "saved"; },
                                         [](const answer::Duplicate&) { return "duplicate"; },
                                         [](const answer::Reused&) { return "reused"; },
                                         [](const answer::Gap&) { return "gap"; }, [](const auto&) { return "other"; }},
                        answer));
    }
    void on_failure(std::uint64_t tag, Failure failure) override {
        note(tag, failure == Failure::busy ? "busy" : "unknown");
    }
    [[nodiscard]] bool is_full() const override { return full; }
    [[nodiscard]] bool has_left() const override { return left; }

    bool full = false;
    bool left = false;
    std::vector<std::string> seen;

private:
    void note(std::uint64_t tag, const char* word) { seen.push_back(std::to_string(tag) + " " + word); }
};

}  // namespace tandem
