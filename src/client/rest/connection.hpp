// One blocking HTTP connection to one box, for commands and tests. No call waits longer than it is told to.
#pragma once

#include <boost/json/value.hpp>
#include <map>
#include <memory>
#include <stdexcept>
#include <string>

#include "io/config/cluster_file.hpp"

namespace tandem::rest {

struct Request {
    std::string method = "GET";
    std::string target;
    std::string body;
    std::map<std::string, std::string> headers;  // These override the token and the JSON content type.
};

struct Response {
    unsigned status = 0;
    std::string body;
    std::map<std::string, std::string> headers;  // Names in lower case.

    [[nodiscard]] bool ok() const { return status / 100 == 2; }
    // So does an error that is no box's, which counts as a lost connection: the request may have taken effect.
    [[nodiscard]] bool asks_to_retry() const;
    [[nodiscard]] bool is_of_a_box() const;  // For an error.
    [[nodiscard]] boost::json::value json() const;
    [[nodiscard]] std::string problem() const;  // The cause of an error, in words.
};

// The box did not answer, so what became of the request is unknown. The connection is of no further use.
struct Unreachable : std::runtime_error {
    using std::runtime_error::runtime_error;
};

// Nothing listens there, or something that is not this cluster, so the request was never sent.
struct Refused : Unreachable {
    using Unreachable::Unreachable;
};

class BoxWatch;

class Connection {
public:
    // An https endpoint must show a certificate for its address, signed by the cluster's authority. With a watch, every
    // wait also ends once that finds the box dead.
    Connection(const ClusterFile& cluster, const std::string& endpoint, Duration timeout,
               std::shared_ptr<BoxWatch> watch = nullptr);
    Connection(const Connection&) = delete;
    Connection& operator=(const Connection&) = delete;
    ~Connection();

    Response call(const Request& request, Duration timeout);

    // For streams: returns the response without its body, which `read_some` then gives piece by piece.
    Response open(const Request& request, Duration timeout);
    // Appends to `body`. False once the body has ended.
    bool read_some(std::string& body, Duration timeout);

private:
    class Exchange;
    std::unique_ptr<Exchange> exchange_;
};

// "/v1/processes/meter/a%2Fb" for "meter/a/b". Throws std::runtime_error unless the name is TYPE/KEY.
std::string process_path(std::string_view name);
std::string percent_encode(std::string_view text);
boost::json::value parse_json(std::string_view text);

}  // namespace tandem::rest
