// Passes outcomes on to a caller for as long as that lives, and does not keep it alive.
#pragma once

#include "gateway/dispatch/calls.hpp"

namespace tandem {

class WeakCaller final : public Caller {
public:
    explicit WeakCaller(std::weak_ptr<Caller> caller) : caller_(std::move(caller)) {}

    void on_answer(std::uint64_t tag, const answer::Any& answer) override {
        if (const auto caller = caller_.lock()) caller->on_answer(tag, answer);
    }
    void on_failure(std::uint64_t tag, Failure failure) override {
        if (const auto caller = caller_.lock()) caller->on_failure(tag, failure);
    }
    void on_large_state(std::uint64_t tag, const std::shared_ptr<const answer::State>& state) override {
        if (const auto caller = caller_.lock()) caller->on_large_state(tag, state);
    }

private:
    std::weak_ptr<Caller> caller_;
};

}  // namespace tandem
