// Acts as a sound cluster behind a network that delays requests at random, for longer than their client waits. A late
// copy, or *stray*, may be valid though an earlier copy was refused, as after a deploy.
#pragma once

#include <boost/json.hpp>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <vector>

namespace tandem::conformance {

struct SentInput {
    std::string producer;
    std::uint64_t seq = 0;
    std::string key;                     // Empty if it has a number.
    std::optional<std::int64_t> amount;  // Empty for a blank.
    bool wants_final_outcome = true;     // So its refusal is kept under its key.
};

class Storm {
public:
    // A client that is turned away gives its input up at once, as it would at the end of its patience.
    Storm(std::uint64_t seed, bool turns_away) : dice_(seed), turns_away_(turns_away) {}

    boost::json::value answer(const SentInput& input);
    // The amounts, in the order in which they were applied, once every stray has arrived.
    std::vector<std::int64_t> finish();

private:
    bool happens(unsigned percent) { return dice_() % 100 < percent; }
    // Every fourth amount is, but only the first time that it is judged.
    bool is_invalid(std::int64_t amount) { return amount % 4 == 0 && judged_.insert(amount).second; }
    boost::json::value serve(const SentInput& input);
    boost::json::value serve_key(const SentInput& input);

    std::mt19937_64 dice_;
    bool turns_away_;
    bool has_just_hung_up_ = false;
    std::vector<SentInput> strays_;
    std::set<std::int64_t> judged_;
    std::map<std::string, std::vector<std::optional<std::int64_t>>> numbered_;
    std::map<std::string, bool> is_applied_by_key_;
    std::vector<std::int64_t> applied_;
};

}  // namespace tandem::conformance
