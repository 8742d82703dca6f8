#include "conformance/script.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <sstream>

namespace tandem::conformance {

namespace json = boost::json;

StreamEvent::StreamEvent(const json::value& text) {
    std::istringstream(text.as_string().c_str()) >> name >> first >> second;
}

bool is_fault(const json::value& answer) {
    constexpr auto faults = std::to_array<std::string_view>(
        {"hang up", "break off", "nonsense", "proxy error", "unavailable", "turn away", "freeze"});
    return answer.is_string() && std::ranges::find(faults, std::string_view(answer.as_string())) != faults.end();
}

Script::Script(const json::object& played) {
    if (played.contains("script")) {
        steps_ = played.at("script").as_array();
        if (played.contains("optional_step")) optional_step_ = played.at("optional_step").as_array();
        return;
    }
    faults_ = played.at("faults").as_object();
    for (const json::value& amount : played.at("invalid").as_array()) invalid_.insert(amount.as_int64());
}

json::value Script::answer(const SentInput& input) {
    const std::lock_guard lock(mutex_);
    if (storm_) return storm_->answer(input);
    if (faults_) {
        json::value honest = serve(input);
        const auto* const fault = faults_->find(std::to_string(input.amount.value_or(0)));
        if (fault == faults_->end() || honest.at("status") == "gap") return honest;
        json::value instead = fault->value();
        faults_->erase(fault);
        return instead;
    }
    const std::string what = input.amount ? fmt::format("add {}", *input.amount) : "blank";
    if (!input.key.empty()) return next_step(fmt::format("key {} {}", input.key, what));
    const char letter = letters_.try_emplace(input.producer, static_cast<char>('a' + letters_.size())).first->second;
    return next_step(fmt::format("{}#{} {}", letter, input.seq, what));
}

json::value Script::answer(const std::string& request) {
    const std::lock_guard lock(mutex_);
    return next_step(request);
}

json::value Script::next_step(const std::string& request) {
    if (played_ < steps_.size() && steps_[played_].at(0).as_string() == request) return steps_[played_++].at(1);
    if (!optional_step_.empty() && optional_step_[0].as_string() == request)
        return std::exchange(optional_step_, {})[1];
    mistakes_.push_back(fmt::format("after {} steps it sent: {}", played_, request));
    return "turn away";  // So that the driver ends.
}

json::value Script::serve(const SentInput& input) {
    auto& used = numbered_[input.producer];
    const bool has_key = !input.key.empty();
    if (input.amount && invalid_.contains(*input.amount)) return {{"status", "refused"}, {"detail", "invalid"}};
    if (!has_key && input.seq > used.size() + 1) return {{"status", "gap"}, {"expected", used.size() + 1}};
    if (!has_key && input.seq <= used.size() && used[input.seq - 1] != input.amount)
        mistakes_.push_back(fmt::format("it gave the number {} to two inputs", input.seq));
    if (has_key ? !keys_.insert(input.key).second : input.seq <= used.size())
        return json::object{{"status", "duplicate"}};
    if (!has_key) used.push_back(input.amount);
    if (input.amount) applied_.push_back(*input.amount);
    return json::object{{"status", "saved"}};
}

std::vector<std::string> Script::mistakes() const {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> all = mistakes_;
    if (played_ < steps_.size()) all.push_back("it never sent " + json::serialize(steps_[played_].at(0)));
    if (faults_ && !faults_->empty()) all.push_back("it never met " + json::serialize(*faults_));
    return all;
}

std::vector<std::int64_t> Script::applied() {
    const std::lock_guard lock(mutex_);
    return storm_ ? storm_->finish() : applied_;
}

}  // namespace tandem::conformance
