#include "base/os/file.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>
#include <vector>

#include "base/os/error.hpp"

namespace tandem::os {

namespace fs = std::filesystem;

File::File(fs::path path, int flags, mode_t mode)
    : path_(std::move(path)),
      fd_(checked(::open(path_.c_str(), flags | O_CLOEXEC, mode), "cannot open {}", path_.native())) {}

std::uint64_t File::size() const {
    struct stat status {};
    checked(::fstat(fd(), &status), "cannot examine {}", path_.native());
    return static_cast<std::uint64_t>(status.st_size);
}

std::size_t File::read_at(std::uint64_t offset, std::span<char> into) const {
    std::size_t done = 0;
    while (done < into.size()) {
        const ssize_t count = ::pread(fd(), into.data() + done, into.size() - done, static_cast<off_t>(offset + done));
        if (checked(count, "cannot read {}", path_.native()) == 0) break;
        done += static_cast<std::size_t>(count);
    }
    return done;
}

void File::write_at(std::uint64_t offset, ByteView bytes) const {
    while (!bytes.empty()) {
        const ssize_t count = ::pwrite(fd(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
        const auto written = static_cast<std::size_t>(checked(count, "cannot write {}", path_.native()));
        bytes.remove_prefix(written);
        offset += written;
    }
}

void File::sync() const {
    checked(::fsync(fd()), "cannot sync {}", path_.native());
}

void File::write_back(std::uint64_t offset, std::uint64_t size) const {
    constexpr unsigned flags = SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // An error of the disk is reported only once, so `sync` would not find it again.
    const int result = ::sync_file_range(fd(), static_cast<off_t>(offset), static_cast<off_t>(size), flags);
    if (result != 0 && errno != ENOSYS && errno != EOPNOTSUPP && errno != EINVAL)
        checked(result, "cannot write {}", path_.native());
    ::posix_fadvise(fd(), static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
}

// Not std::async or std::thread, whose threads call the allocator. Each would get a heap of its own, which stays.
void sync_together(std::span<const File* const> files) {
    struct Sync {
        const File* file = nullptr;
        int error = 0;
        std::optional<pthread_t> thread;
    };
    constexpr auto run = [](void* argument) -> void* {
        auto& sync = *static_cast<Sync*>(argument);
        sync.error = ::fsync(sync.file->fd()) == 0 ? 0 : errno;
        return nullptr;
    };
    std::vector<Sync> syncs;
    syncs.reserve(files.size());
    for (const File* file : files) {
        Sync& sync = syncs.emplace_back(Sync{file});
        pthread_t thread{};
        if (syncs.size() < files.size() && ::pthread_create(&thread, nullptr, run, &sync) == 0) {
            sync.thread = thread;
        } else {
            run(&sync);
        }
    }
    for (const Sync& sync : syncs) {
        if (sync.thread) ::pthread_join(*sync.thread, nullptr);
    }
    for (const Sync& sync : syncs) {
        errno = sync.error;
        checked(-sync.error, "cannot sync {}", sync.file->path().native());
    }
}

// Not O_TMPFILE, which a container's overlay refuses before Linux 6.10.
File create_unnamed_file(const fs::path& stem) {
    File file(fmt::format("{}-{}", stem.native(), ::gettid()), O_CREAT | O_TRUNC | O_RDWR);
    fs::remove(file.path());
    return file;
}

std::string read_file(const fs::path& path) {
    const File file(path, O_RDONLY);
    std::string contents;
    // Files under /proc claim to be empty, so the size is only a first guess.
    for (std::size_t room = file.size() + 4096;; room *= 2) {
        const std::size_t before = contents.size();
        contents.resize(room);
        contents.resize(before + file.read_at(before, std::span(contents).subspan(before)));
        if (contents.size() < room) return contents;
    }
}

void replace_file(const fs::path& path, ByteView contents, mode_t mode) {
    const fs::path draft = path.native() + ".new";
    fs::remove(draft);  // One left by a crash would keep its old mode.
    const File file(draft, O_WRONLY | O_CREAT | O_EXCL, mode);
    file.write_at(0, contents);
    file.sync();
    fs::rename(draft, path);
    sync_folder(fs::absolute(path).parent_path());
}

void sync_folder(const fs::path& folder) {
    File(folder, O_RDONLY | O_DIRECTORY).sync();
}

void create_folder(const fs::path& folder) {
    if (fs::is_directory(folder)) return;
    const fs::path parent = fs::absolute(folder).parent_path();
    create_folder(parent);
    fs::create_directory(folder);
    sync_folder(parent);
}

File lock_folder(const fs::path& folder) {
    File lock(folder, O_RDONLY | O_DIRECTORY);
    checked(::flock(lock.fd(), LOCK_EX | LOCK_NB), "{} is in use by another process", folder.native());
    return lock;
}

}  // namespace tandem::os
