#include <fmt/format.h>
#include <unistd.h>

#include <boost/json.hpp>

#include "tools/cli/backup/commands.hpp"
#include "tools/cli/backup/csv.hpp"
#include "tools/cli/backup/progress.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

class Printer {
public:
    explicit Printer(const ExportOptions& options) : is_csv_(options.csv), columns_(options.fields) {}

    void print_state(std::string_view line) { is_csv_ ? print_row(line) : output_.print(line); }

    void finish() {
        if (is_csv_) print_heading();
        DataOutput::finish();
    }

private:
    void print_heading() {
        if (std::exchange(has_heading_, true)) return;
        output_.print(columns_.empty() ? "process" : fmt::format("process,{}", fmt::join(columns_, ",")));
    }

    void print_row(std::string_view line) {
        const bool sets_columns = !has_heading_ && columns_.empty();
        std::string process;
        std::vector<std::string> cells(columns_.size());
        schema::JsonReader reader(line, line.size());
        const auto read_field = [&](std::string_view name) {
            if (sets_columns) columns_.emplace_back(name);
            cells.resize(columns_.size());
            const auto column = std::ranges::find(columns_, name);
            if (column == columns_.end()) {
                throw std::runtime_error(fmt::format(
                    "{} has other fields than the first process. Export one type, or give --fields", process));
            }
            cells[static_cast<std::size_t>(column - columns_.begin())] = read_cell(reader);
        };
        reader.object([&](std::string_view key) {
            if (key == "state") return reader.object(read_field);
            if (key == "process") return static_cast<void>(process = read_cell(reader));
            reader.skip();
        });
        print_heading();
        cells.insert(cells.begin(), process);
        output_.print(fmt::format("{}", fmt::join(cells, ",")));
    }

    DataOutput output_;
    const bool is_csv_;
    std::vector<std::string> columns_;
    bool has_heading_ = false;
};

void judge_waiting_inputs(const boost::json::value& last_line, bool are_allowed) {
    const std::uint64_t waiting = count_at(last_line, "waiting_inputs");
    if (waiting == 0) return;
    const std::string lack =
        fmt::format("the states lack {} waiting at parked processes, such as {}",
                    count_of(waiting, "acknowledged input", "acknowledged inputs"), text_at(last_line, "waiting_at"));
    if (are_allowed) return complain(lack);
    throw std::runtime_error(lack + ". Resume those and export again, or give --allow-waiting");
}

}  // namespace

void export_states(Session& session, const ExportOptions& options) {
    const std::string prefix = rest::percent_encode(options.prefix);
    // This also finds a box that serves.
    const std::uint64_t total =
        count_at(session.ask({.target = "/v1/processes?limit=1&prefix=" + prefix}).json(), "total");
    if (total == 0) require_in_module(session, options.prefix);
    std::optional<Progress> progress;
    if (::isatty(STDOUT_FILENO) != 1) progress.emplace("Exporting", total);

    rest::Connection connection(session.client().cluster(), session.client().endpoint(), session.timeout(),
                                session.client().watch());
    const std::string fields = rest::percent_encode(fmt::format("{}", fmt::join(options.fields, ",")));
    rest::Response response =
        connection.open({.target = fmt::format("/v1/states?prefix={}&fields={}", prefix, fields)}, session.timeout());
    if (!response.ok()) {
        while (connection.read_some(response.body, session.timeout())) continue;
        throw std::runtime_error(response.problem());
    }

    Printer printer(options);
    std::string why = "the box closed the connection";
    try {
        std::string& text = response.body;
        for (std::size_t searched = 0; connection.read_some(text, session.timeout()); searched = text.size()) {
            std::size_t start = 0;
            for (std::size_t end = text.find('\n', searched); end != std::string::npos; end = text.find('\n', start)) {
                const std::string_view line = std::string_view(text).substr(start, end - start);
                start = end + 1;
                if (line.starts_with(R"({"end":)")) {
                    printer.finish();
                    return judge_waiting_inputs(rest::parse_json(line), options.allows_waiting);
                }
                if (line.starts_with(R"({"error":)")) throw rest::Unreachable(text_at(rest::parse_json(line), "error"));
                printer.print_state(line);
                if (progress) progress->advance(1);
            }
            text.erase(0, start);
        }
    } catch (const rest::Unreachable& error) {
        why = error.what();
    }
    throw std::runtime_error("the export is incomplete: " + why);
}

}  // namespace tandem::cli
