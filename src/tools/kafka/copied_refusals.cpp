#include "tools/kafka/copied_refusals.hpp"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

namespace tandem::kafka {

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

void CopiedRefusals::store(std::uint64_t position, const IsOpen& is_open, const PostBatch& post) {
    const auto is_passed = [&](const auto& mark) { return mark.second <= position; };
    std::erase_if(looked_up_, is_passed);
    std::erase_if(unstored_, is_passed);
    std::vector<Marks::iterator> due;
    for (auto mark = unstored_.begin(); mark != unstored_.end(); ++mark) {
        if (!is_open(mark->first, mark->second)) due.push_back(mark);
    }
    const auto line_of = [&](Marks::iterator mark) {
        const boost::json::object blank{{"blank", true},     {"producer", producer_},
                                        {"to", mark->first}, {"seq", mark->second},
                                        {"after", 0},        {"position", 0}};
        return boost::json::serialize(blank) + '\n';
    };
    post_in_batches(due, line_of, post, [&](Marks::iterator mark, std::string_view answer) {
        // One that is refused, as by a process with too many producers, is given up.
        if (!answer.empty() && rest::parse_json(answer).at("status") != "unknown") unstored_.erase(mark);
    });
}

}  // namespace tandem::kafka
