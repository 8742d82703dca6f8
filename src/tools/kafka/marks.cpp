#include "tools/kafka/marks.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

namespace tandem::kafka {

Marks::Marks(const InOptions& options, std::int32_t partition, PatientClient& client)
    : client_(client),
      partitions_producer_(producer_of(options, partition)),
      process_(fill_pattern(options.to, fmt::format("kafka-bridge-{}", partition), partition)),
      is_out_of_reach_(client.call(request_for("seen")).status == 403) {}

std::string Marks::producer(std::string_view kind) const {
    return fmt::format("{}:{}", partitions_producer_, kind);
}

rest::Request Marks::request_for(std::string_view kind) const {
    return {.target = fmt::format("/v1/producers/{}?process={}", rest::percent_encode(producer(kind)),
                                  rest::percent_encode(process_))};
}

std::uint64_t Marks::read(std::string_view kind) {
    if (is_out_of_reach_) return read_highest(client_, producer(kind));
    return client_.ask(request_for(kind)).json().at("next").to_number<std::uint64_t>() - 1;
}

void Marks::raise(std::string_view kind, std::uint64_t number) {
    if (is_out_of_reach_) return raise_position(client_, producer(kind), 0, number);
    const std::string line = boost::json::serialize(boost::json::object{{"blank", true},
                                                                        {"producer", producer(kind)},
                                                                        {"to", process_},
                                                                        {"seq", number},
                                                                        {"after", 0},
                                                                        {"position", 0}});
    for (;; client_.pause(std::chrono::milliseconds(50))) {
        const boost::json::object answer = client_.ask({"POST", "/v1/inputs", line}).json().as_object();
        const boost::json::value& status = answer.at("status");
        if (status == "saved" || status == "duplicate" || answer.contains("reused")) return;
        if (status != "unknown")
            throw std::runtime_error(
                fmt::format("cannot raise {}: {}", producer(kind), boost::json::serialize(answer)));
    }
}

}  // namespace tandem::kafka
