// What both bridges share: their log, their end, and asking the cluster for as long as it takes.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <optional>

#include "client/rest/client.hpp"
#include "module/schema/schema.hpp"

namespace tandem::kafka {

void log_line(std::string_view line);

template <class... Args>
void log(fmt::format_string<Args...> format, Args&&... args) {
    log_line(fmt::format(format, std::forward<Args>(args)...));
}

// From now on, SIGINT and SIGTERM make `is_interrupted` true.
void catch_interruptions();
bool is_interrupted();

// With its endpoints turned round, so that the box with that number comes first.
ClusterFile starting_at(ClusterFile cluster, std::size_t first_box);

// Leaves whatever a thread is waiting for.
struct Stopped {};

// True from `grace` after `is_wanted` was first seen to be. For one thread at a time.
std::function<bool()> after_grace(Duration grace, std::function<bool()> is_wanted);

class PatientClient {
public:
    // Requests go first to the box with that number, counted round.
    PatientClient(ClusterFile cluster, std::size_t first_box, std::function<bool()> is_stopped);

    // Outlasts any outage, and logs it. Throws Stopped.
    rest::Response call(const rest::Request& request);
    // Empty if no box has served it for some seconds. Throws Stopped.
    std::optional<rest::Response> try_to_call(const rest::Request& request);
    // Throws std::runtime_error unless it succeeds.
    rest::Response ask(const rest::Request& request);
    // Throws Stopped.
    void pause(Duration length) const;

private:
    rest::Client client_;
    std::function<bool()> is_stopped_;
    std::string logged_trouble_;
};

// Whether a box has refused a request because its release is earlier than the bridge's. Such a box is passed over.
bool is_from_earlier_release(std::string_view problem);
inline constexpr std::string_view earlier_release_trouble = "a box runs an earlier release, and must be upgraded";

// The types of the module with that name, or of the one that is running.
std::shared_ptr<const schema::Schema> fetch_module(PatientClient& client, std::string_view name = {});
// Those of a module that has the message with that fingerprint.
std::shared_ptr<const schema::Schema> fetch_module_with(PatientClient& client, std::uint32_t fingerprint);

}  // namespace tandem::kafka
