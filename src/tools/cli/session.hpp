// What every command that talks to a cluster starts from.
#pragma once

#include <boost/json/value.hpp>
#include <filesystem>
#include <optional>
#include <span>

#include "client/rest/client.hpp"

namespace tandem::cli {

struct SessionOptions {
    std::filesystem::path cluster_file;
    std::string token;  // In place of the file's.
    double timeout_seconds = 30;
    bool json = false;
};

// As its file has it, perhaps with no token.
ClusterFile named_cluster(const SessionOptions& options);

class Session {
public:
    explicit Session(const SessionOptions& options);
    Session(SessionOptions options, ClusterFile cluster);  // In place of the file and the token that they name.

    // These throw the cluster's reason if it refuses.
    rest::Response ask(const rest::Request& request, Duration expected = std::chrono::seconds(2));
    // From a box that is in touch with a majority, if there is one.
    rest::Response ask_status();
    boost::json::value status() { return ask_status().json(); }
    // For a change that is quick, and has a key.
    rest::Response command(const rest::Request& request);
    // For a change that takes time, or that a repeat would find already made: a live box is found first, then given
    // time to answer. If the change is only pending, it says so and returns.
    rest::Response change(const rest::Request& request, Duration each_try = std::chrono::seconds(15));
    // For one that another box would begin from its start. A box that lives gets the whole timeout.
    rest::Response long_change(const rest::Request& request) { return change(request, timeout()); }

    // For a command that outlasts a change of keys, tokens or boxes. False, with no change, if the file cannot be read.
    bool reread_cluster_file();

    // Prints the answer itself with --json, and otherwise the sentence.
    void report(const rest::Response& answer, std::string_view sentence) const;

    [[nodiscard]] bool wants_json() const { return options_.json; }
    [[nodiscard]] Duration timeout() const;
    [[nodiscard]] const std::filesystem::path& cluster_file() const { return options_.cluster_file; }
    [[nodiscard]] rest::Client& client() { return client_; }

private:
    SessionOptions options_;
    rest::Client client_;
};

// Throws if the running module has no process under the prefix, or none that takes one of the messages from clients.
// A cluster that has no module, or cannot say, passes.
void require_in_module(Session& session, std::string_view prefix, const std::vector<std::string>& messages = {});

// Asks every endpoint at once. An answer is missing if it did not come in time.
std::vector<std::optional<rest::Response>> statuses_at(const ClusterFile& cluster,
                                                       std::span<const std::string> endpoints, Duration patience);

// Fields of an answer. One that is absent or null reads as empty, or as zero.
const boost::json::value& field(const boost::json::value& object, std::string_view name);
std::string text_at(const boost::json::value& object, std::string_view name);
std::uint64_t count_at(const boost::json::value& object, std::string_view name);
const boost::json::array& list_at(const boost::json::value& object, std::string_view name);

}  // namespace tandem::cli
