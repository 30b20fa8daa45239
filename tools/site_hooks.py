"""MkDocs hooks that lay the site out like the repository, so that a page reads the same there and on GitHub."""
import re
from pathlib import Path

from mkdocs.plugins import event_priority
from mkdocs.structure.files import File

import journal_index

ROOT = Path(__file__).resolve().parent.parent
PUBLISHED = ("*.md", "docs/**/*.*", "journal/**/*.md", "deploy/README.md", "deploy/alerts.yml", "examples/*.py", "LICENSE", "CITATION.cff")

CODE_BLOCK = re.compile(r"(^```.*?^```$)", re.MULTILINE | re.DOTALL)
PARAGRAPH_ABOVE_A_LIST = re.compile(r"(?<=\n\n)((?:(?!- |\d+\. ).+\n)+)(?=- |\d+\. )")


@event_priority(100)
def on_files(files, config):
    """MkDocs takes only docs/, and puts it at the top. But its pages link to the README, the journal and the examples."""
    for file in list(files):
        if file.src_dir == config.docs_dir:
            files.remove(file)
    for pattern in PUBLISHED:
        for path in sorted(ROOT.glob(pattern)):
            files.append(File(path.relative_to(ROOT).as_posix(), str(ROOT), config.site_dir, config.use_directory_urls))
    return files


def on_page_markdown(markdown, page, **_):
    if index := journal_index.INDEXES.get(page.file.src_uri):
        markdown += index()
    # GitHub lets a list start right under a paragraph, and Python-Markdown needs an empty line between them.
    parts = CODE_BLOCK.split(markdown)
    parts[::2] = [PARAGRAPH_ABOVE_A_LIST.sub(r"\1\n", prose) for prose in parts[::2]]
    return "".join(parts)
