// Reads GET /v1/states, and gives each state and message the C++ type that a read would. A scan ends whole, or throws.
#pragma once

#include <tandem/client.hpp>

#include "client/catalogue.hpp"
#include "client/rest/client.hpp"

namespace tandem::client {

class Session;

// For requests over HTTP. The box that the client is using comes first.
ClusterFile cluster_of(const Session& session);

class Scan {
public:
    Scan(const Session& session, const LocalType& wanted, const OnScanned& on_state, const Client::OnMail& on_mail);

    // Returns how many states there were. Throws ClientError, or what a callback throws.
    std::uint64_t run(std::string_view prefix, const ScanOptions& options);

private:
    void open(const std::string& target);
    void try_to_open(const std::string& target);
    std::string fetch_description();
    std::string_view next_line();

    const Duration patience_;
    const std::map<std::string, std::string> headers_;
    const LocalType& wanted_;
    const OnScanned& on_state_;
    const Client::OnMail& on_mail_;
    rest::Client boxes_;
    std::optional<rest::Connection> connection_;
    std::string text_;
    std::size_t line_start_ = 0;
    Catalogue catalogue_;
};

}  // namespace tandem::client
