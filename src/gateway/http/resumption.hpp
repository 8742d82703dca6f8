// What a request to resume asks to be done with the event that failed.
#pragma once

#include "gateway/http/json_fields.hpp"
#include "gateway/http/routes.hpp"

namespace tandem::gateway {

class Resumption {
public:
    explicit Resumption(const Exchange& exchange) : once_(once_for(exchange)) {
        read_json_fields(exchange.body,
                         {{"skip", &skip_, false}, {"again", &again_, false}, {"caller", &caller_, false, false}});
        constexpr std::size_t longest_caller = 255;
        if (caller_.size() > longest_caller) throw Refusal("caller: expected the name of a token");
        if (skip_ && again_) throw Refusal("an event cannot be both skipped and run again");
    }

    [[nodiscard]] request::Any request_for(ByteView process) const {
        if (again_) return request::RunAgain{process, once_};
        return request::Resume{process, skip_, once_};
    }

    [[nodiscard]] request::KeyResumeAll key_for_all_under(std::string_view prefix) const {
        return {once_, wire::Fixed64{hash64(prefix, (skip_ ? 1U : 0U) + (again_ ? 2U : 0U))}};
    }

    // For the inputs in its mail that have none. Empty if the request names none.
    [[nodiscard]] const std::string& caller() const { return caller_; }

    // It drops the event, or repeats its effects.
    [[nodiscard]] bool is_a_choice() const { return skip_ || again_; }

private:
    ProducerId once_;
    std::string caller_;
    bool skip_ = false;
    bool again_ = false;
};

}  // namespace tandem::gateway
