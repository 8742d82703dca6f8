#include "tools/kafka/writing_mark.hpp"

#include "tools/kafka/positions.hpp"

namespace tandem::kafka {

WritingMark::WritingMark(std::string name, PatientClient& client)
    : name_(std::move(name)), client_(client), found_(read_highest_if_allowed(client, name_)) {}

void WritingMark::set() {
    const schema::Problem problem = raise_if_allowed(client_, name_, own_number());
    is_set_ = !problem;
    if (problem)
        log("The bridge will not notice if Kafka forgets its place, since it cannot keep a position: {}", *problem);
}

void WritingMark::clear() {
    if (is_set_) std::ignore = raise_if_allowed(client_, name_, own_number() + 1);
}

}  // namespace tandem::kafka
