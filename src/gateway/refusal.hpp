// Why a request is turned down, in words for whoever made it. Thrown only before the request has had any effect.
#pragma once

#include <boost/beast/http/status.hpp>
#include <stdexcept>
#include <string>

namespace tandem::gateway {

using Status = boost::beast::http::status;

class Refusal : public std::runtime_error {
public:
    explicit Refusal(const std::string& detail, Status status = Status::bad_request)
        : std::runtime_error(detail), status_(status) {}

    [[nodiscard]] Status status() const { return status_; }

private:
    Status status_;
};

// This box cannot tell whether a token is valid, because its map is missing or may be old. Another box may.
class CannotJudge : public Refusal {
public:
    explicit CannotJudge(const std::string& why) : Refusal(why, Status::service_unavailable) {}
};

// Of an input that the modules in this box's map do not accept. Only a shard knows whether one of those still runs.
class UnfitInput : public Refusal {
public:
    using Refusal::Refusal;
};

// Of an input that an earlier module accepted. It may be a repeat of one that was applied, which only its shard knows.
class OutdatedInput : public UnfitInput {
public:
    using UnfitInput::UnfitInput;
};

}  // namespace tandem::gateway
