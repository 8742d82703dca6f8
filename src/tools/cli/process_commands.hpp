// The commands that act on one process. Each throws if it fails.
#pragma once

#include <optional>
#include <string>

#include "tools/cli/session.hpp"

namespace tandem::cli {

// An idempotency key that makes a command's own retries harmless.
std::string fresh_key();

struct SendOptions {
    std::string process;
    std::string message;
    std::string body;  // "-" reads standard input. Only a message with no fields may have none.
    std::string key;   // Without a key or a producer, a fresh key makes the command's own retries harmless.
    std::string producer;
    std::uint64_t seq = 0;
    std::optional<std::uint64_t> acknowledged;
};
void send(Session& session, const SendOptions& options);

struct TailOptions {
    static constexpr std::uint64_t usual_last = 10;

    std::string process;  // As it was given: see name_pattern.hpp.
    std::optional<std::uint64_t> last;
    std::optional<std::uint64_t> after;
    std::optional<std::uint64_t> count;
    bool follow = true;
};
void tail(Session& session, const TailOptions& options);

void inspect(Session& session, const std::string& process);
void logs(Session& session, const std::string& process, bool follow);
void kill(Session& session, const std::string& process);
// Returns once every running box has done it.
void erase(Session& session, const std::string& process);
struct FailedEvent {
    bool skip = false;
    bool again = false;
    std::string caller;  // Of the inputs in the mail that have none.
};
void resume(Session& session, const std::string& process, const FailedEvent& failed);
// Throws if any stays parked.
void resume_all(Session& session, const std::string& prefix, const FailedEvent& failed);

}  // namespace tandem::cli
