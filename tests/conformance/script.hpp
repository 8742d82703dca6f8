// Plays one case of cases.json for all the scripted boxes, in terms that belong to neither protocol.
#pragma once

#include <boost/json.hpp>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "conformance/storm.hpp"

namespace tandem::conformance {

// One of a stream's scripted events, such as "gap 3 9".
struct StreamEvent {
    explicit StreamEvent(const boost::json::value& text);
    [[nodiscard]] std::uint64_t number() const { return std::stoull(first); }

    std::string name;
    std::string first;
    std::string second;
};

bool is_fault(const boost::json::value& answer);

// Any thread may call it.
class Script {
public:
    explicit Script(const boost::json::object& played);
    explicit Script(Storm storm) : storm_(std::move(storm)) {}

    boost::json::value answer(const SentInput& input);
    boost::json::value answer(const std::string& request);

    // What the library has sent that it should not have, and what it has left out.
    [[nodiscard]] std::vector<std::string> mistakes() const;
    [[nodiscard]] std::vector<std::int64_t> applied();

private:
    boost::json::value next_step(const std::string& request);
    boost::json::value serve(const SentInput& input);

    mutable std::mutex mutex_;
    boost::json::array steps_;
    boost::json::array optional_step_;
    std::size_t played_ = 0;
    std::vector<std::string> mistakes_;
    std::map<std::string, char> letters_;  // Of producers.

    std::optional<Storm> storm_;

    // For a case with no script.
    std::optional<boost::json::object> faults_;
    std::set<std::int64_t> invalid_;
    std::map<std::string, std::vector<std::optional<std::int64_t>>> numbered_;
    std::set<std::string> keys_;
    std::vector<std::int64_t> applied_;
};

}  // namespace tandem::conformance
