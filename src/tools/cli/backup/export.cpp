#include <fmt/format.h>
#include <unistd.h>

#include <boost/json.hpp>
#include <charconv>

#include "module/schema/json_reader.hpp"
#include "tools/cli/backup/commands.hpp"
#include "tools/cli/backup/progress.hpp"
#include "tools/cli/terminal.hpp"

namespace tandem::cli {
namespace {

// Such as an amount of money, which is saved as text. With an apostrophe, a spreadsheet would leave it out of a sum.
bool is_negative_number(std::string_view text) {
    if (!text.starts_with('-') || text.find_first_not_of("0123456789.eE+-") != std::string_view::npos) return false;
    double number = 0;
    return std::from_chars(text.begin(), text.end(), number).ptr == text.end();
}

// A spreadsheet takes a cell that begins like a formula for one, even in quotes, unless an apostrophe comes first.
std::string text_cell(std::string_view text) {
    const std::size_t first = text.find_first_not_of(' ');
    const bool is_risky =
        first != std::string_view::npos && std::string_view("=+-@\t\r\n'").find(text[first]) != std::string_view::npos;
    std::string cell = is_risky && !is_negative_number(text) ? "\"'" : "\"";
    for (const char letter : text) cell.append(letter == '"' ? 2 : 1, letter);
    return cell + '"';
}

std::string read_cell(schema::JsonReader& reader) {
    const schema::JsonKind kind = reader.peek();
    if (kind == schema::JsonKind::string) return text_cell(reader.string());
    const std::string_view value = reader.skip();
    if (kind == schema::JsonKind::array || kind == schema::JsonKind::object) return text_cell(value);
    return kind == schema::JsonKind::null ? "" : std::string(value);
}

class Printer {
public:
    explicit Printer(const ExportOptions& options) : is_csv_(options.csv), columns_(options.fields) {}

    void print_state(std::string_view line) { is_csv_ ? print_row(line) : print(line); }

    void finish() {
        if (is_csv_) print_heading();
        if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
            throw std::runtime_error("the output cannot be written");
    }

private:
    // A file gets users' text as it is, and only a terminal needs it made harmless.
    void print(std::string_view line) const { is_terminal_ ? say_line(line) : fmt::print("{}\n", line); }

    void print_heading() {
        if (std::exchange(has_heading_, true)) return;
        print(columns_.empty() ? "process" : fmt::format("process,{}", fmt::join(columns_, ",")));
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
        print(fmt::format("{}", fmt::join(cells, ",")));
    }

    const bool is_terminal_ = ::isatty(STDOUT_FILENO) == 1;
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

    rest::Connection connection(session.client().cluster(), session.client().endpoint(), session.timeout());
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
