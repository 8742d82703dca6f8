#include "tools/kafka/copied_refusals.hpp"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "tools/kafka/answers.hpp"

namespace tandem::kafka {
namespace {

constexpr std::size_t marks_in_a_batch = 4000;

}  // namespace

CopiedRefusals::CopiedRefusals(const std::string& partitions_producer, PatientClient& client)
    : producer_(partitions_producer + ":copied"), client_(client) {}

bool CopiedRefusals::covers(const std::string& process, std::uint64_t number) {
    if (!looked_up_.contains(process)) {
        const rest::Response response =
            client_.call({.target = fmt::format("/v1/producers/{}?process={}", rest::percent_encode(producer_),
                                                rest::percent_encode(process))});
        // With no mark the record is copied, which loses nothing.
        looked_up_[process] = response.ok() ? response.json().at("next").to_number<std::uint64_t>() - 1 : 0;
    }
    return number <= looked_up_.at(process);
}

void CopiedRefusals::note(const std::string& process, std::uint64_t number) {
    std::uint64_t& mark = unstored_[process];
    mark = std::max(mark, number);
}

void CopiedRefusals::store(std::uint64_t position, const std::function<bool(const std::string&)>& has_waiting_records,
                           const std::function<std::string(std::string_view)>& post) {
    const auto is_passed = [&](const auto& mark) { return mark.second <= position; };
    std::erase_if(looked_up_, is_passed);
    std::erase_if(unstored_, is_passed);
    for (auto next = unstored_.begin(); next != unstored_.end();) {
        std::string batch;
        std::vector<Marks::iterator> sent;
        for (; next != unstored_.end() && sent.size() < marks_in_a_batch; ++next) {
            if (has_waiting_records(next->first)) continue;
            const boost::json::object blank{{"blank", true},     {"producer", producer_},
                                            {"to", next->first}, {"seq", next->second},
                                            {"after", 0},        {"position", 0}};
            batch += boost::json::serialize(blank) + '\n';
            sent.push_back(next);
        }
        if (sent.empty()) return;
        const std::string body = post(batch);
        std::string_view answers = body;
        for (const Marks::iterator mark : sent) {
            // One that is refused, as by a process with too many producers, is given up.
            const std::string_view answer = take_answer(answers);
            if (!answer.empty() && rest::parse_json(answer).at("status") != "unknown") unstored_.erase(mark);
        }
    }
}

}  // namespace tandem::kafka
