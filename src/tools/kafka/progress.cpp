#include "tools/kafka/progress.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "client/rest/stream_id.hpp"

namespace tandem::kafka {
namespace {

namespace stream_id = rest::stream_id;

// Removes the text up to the first such letter, and that letter.
std::string_view take_before(std::string_view& text, char letter) {
    const std::string_view taken = text.substr(0, text.find(letter));
    text.remove_prefix(std::min(text.size(), taken.size() + 1));
    return taken;
}

// Zero if it is none.
std::uint32_t number_in(std::string_view text, int base = 10) {
    std::uint32_t number = 0;
    std::from_chars(text.begin(), text.end(), number, base);
    return number;
}

Range points_of(std::string_view part) {
    const std::uint32_t place = number_in(take_before(part, '/'));
    const std::uint32_t count = number_in(part);
    return count == 0 ? all_points : stream_id::points_of_part(place, count);
}

}  // namespace

std::string Note::text() const {
    return fmt::format("{} {}", partitions, last_id);
}

Note Note::from(std::string_view text) {
    const bool exists = !text.empty();
    const auto partitions = static_cast<std::int32_t>(number_in(take_before(text, ' ')));
    return {partitions, std::string(text), exists};
}

std::string consumer_target(const OutOptions& options, std::string_view action, const std::string& part) {
    return fmt::format("/v1/consumers/{}/{}?{}", rest::percent_encode(options.consumer), action,
                       part.empty() ? "" : "part=" + rest::percent_encode(part) + "&");
}

boost::json::value fetch_consumer(const OutOptions& options, PatientClient& client) {
    return client.ask({.target = "/v1/consumers/" + rest::percent_encode(options.consumer)}).json();
}

rest::Request acknowledgement(const OutOptions& options, const std::string& part, std::string_view id) {
    return {"POST", consumer_target(options, "ack", part), fmt::format(R"({{"id":{:?}}})", id)};
}

Progress::Progress(const OutOptions& options, std::string_view any_id, PatientClient& client)
    : options_(options),
      client_(client),
      prefix_(fmt::format("tandem:{}:{}:", options.consumer, options.topic)),
      own_{.issuer = std::string(stream_id::consumer_in(any_id)), .part = options.part},
      // As a producer's, it may make the topic.
      handle_(make_handle(RD_KAFKA_PRODUCER, make_config({}, options.settings, {}))) {
    own_.name = prefix_ + own_.issuer + (own_.part.empty() ? "" : ":" + own_.part);
}

bool Progress::has_same_issuer(std::string_view id) const {
    return stream_id::consumer_in(id) == own_.issuer;
}

std::int32_t Progress::count_partitions() const {
    return describe_topic(handle_, options_.topic, client_).partitions;
}

Note Progress::note_of(const Author& author, Settled settled) const {
    return Note::from(read_group_text(options_.settings, author.name, options_.topic, settled, client_));
}

Note Progress::read_own_note() const {
    return note_of(own_, Settled::yes);
}

std::vector<Progress::Author> Progress::find_overlapping_authors() const {
    std::vector<Author> authors{own_};
    for (const std::string& name : list_groups(handle_, options_.topic, prefix_, client_)) {
        std::string_view rest = std::string_view(name).substr(prefix_.size());
        const std::string_view issuer = take_before(rest, ':');
        if (name != own_.name && points_of(rest).overlaps(points_of(own_.part)))
            authors.push_back({name, std::string(issuer), std::string(rest)});
    }
    return authors;
}

bool Progress::acknowledge(const Author& author, const Note& note) {
    // The cluster would take the id of a consumer that was deleted, or that a recovery made anew, and do nothing.
    const auto cluster_of = [](std::string_view issuer) { return issuer.substr(0, stream_id::cluster_digits); };
    const bool is_of_earlier_consumer =
        author.issuer != own_.issuer && cluster_of(author.issuer) == cluster_of(own_.issuer);
    if (note.last_id.empty() || is_of_earlier_consumer) return false;
    const rest::Response response = client_.call(acknowledgement(options_, author.part, note.last_id));
    if (!response.ok() && response.status != 409 && response.status != 400)
        throw std::runtime_error(response.problem());
    return response.ok();
}

void Progress::read_notes(const std::function<void(const std::string& name)>& fence) {
    written_.clear();
    unplaced_.clear();
    for (const Author& author : find_overlapping_authors()) {
        // Another cluster may write a consumer of this name to the topic too. Only this one knows its own past.
        if (author.issuer != own_.issuer) {
            if (const Note note = note_of(author, Settled::no); !acknowledge(author, note)) {
                unplaced_.push_back({points_of(author.part), note});
                continue;
            }
        }
        if (fence && author.name != own_.name) fence(author.name);
        const Note note = note_of(author, fence ? Settled::yes : Settled::no);
        if (author.name == own_.name) has_own_note_ = note.exists;
        (acknowledge(author, note) ? written_ : unplaced_).push_back({points_of(author.part), note});
    }
}

bool Progress::Written::covers(std::string_view id) const {
    const std::string_view place = stream_id::place_in(id);
    return place <= stream_id::place_in(note.last_id) &&
           points.contains(number_in(place.substr(std::min(place.size(), stream_id::stamp_digits)), 16));
}

bool Progress::is_written(std::string_view id) const {
    return std::ranges::any_of(written_, [&](const Written& written) { return written.covers(id); });
}

bool Progress::is_perhaps_written(std::string_view id) const {
    return std::ranges::any_of(unplaced_, [&](const Written& written) { return written.covers(id); });
}

std::int32_t Progress::most_partitions_in_notes(const Note& own) const {
    std::int32_t most = own.partitions;
    for (const Written& written : written_) most = std::max(most, written.note.partitions);
    if (own.partitions != 0) return most;
    for (const Written& written : unplaced_) most = std::max(most, written.note.partitions);
    return most;
}

}  // namespace tandem::kafka
