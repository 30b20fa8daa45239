# The documents as a site. `make docs` serves it, and tests/test_site.py builds and checks it.
# Paths in `nav` start at the top of the repository: see tools/site_hooks.py.
site_name: Seamline
site_description: CRF post-processing for semantic segmentation, from one scene to many gigapixels
site_dir: out/site
strict: true
hooks: [tools/site_hooks.py]
watch: [README.md, ARCHITECTURE.md, journal, python/seamline]

validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

# The journal has an index of its own.
not_in_nav: /journal/

nav:
  - Home:
      - Seamline: README.md
      - The manual: docs/README.md
  - Tutorial: docs/tutorial.md
  - Guides:
      - Making maps:
          - From a network to a map: docs/networks.md
          - Catalogues, zones and resolutions: docs/resampling.md
          - Learning from annotations: docs/learning.md
          - Vector files in and out: docs/polygons.md
          - A series of dates: docs/series.md
          - Correcting a map: docs/updating.md
          - The nightly run: docs/nightly.md
          - Marginals: docs/marginals.md
          - Region graphs: docs/region-graphs.md
          - Python: docs/python.md
      - Clusters:
          - Using a cluster: docs/jobs.md
          - Running a cluster: docs/cluster.md
          - Launchers: deploy/README.md
          - Security: docs/security.md
          - When something goes wrong: docs/recovering.md
          - Upgrading: docs/upgrading.md
  - Explanations:
      - The method: docs/method.md
      - Guarantees: docs/guarantees.md
      - Performance: docs/performance.md
      - Architecture: ARCHITECTURE.md
      - The journal: journal/README.md
  - Reference:
      - Commands: docs/commands.md
      - Python API: docs/python-api.md
      - HTTP API: docs/http-api.md
      - Rasters: docs/rasters.md
      - Outputs: docs/outputs.md
      - Object stores: docs/stores.md
      - Grids: docs/grids.md
      - Graphs in chunks: docs/graph-format.md
      - Limits: docs/limits.md
      - Known issues: docs/known-issues.md
      - Glossary: docs/glossary.md
      - The contract: CONTRACT.md
      - Changelog: CHANGELOG.md
      - Contributing: CONTRIBUTING.md

theme:
  name: material
  font: false # The theme's fonts would come from the network.
  palette: {primary: blue grey, accent: blue}
  features: [navigation.tabs, navigation.sections, navigation.footer, content.code.copy]

extra_css: [docs/site.css]

markdown_extensions:
  - tables
  - pymdownx.highlight: {pygments_lang_class: true}
  - pymdownx.snippets: {check_paths: true}
  - pymdownx.superfences
  - toc:
      permalink: true
      toc_depth: 3
      # The anchors that GitHub gives to headings.
      slugify: !!python/object/apply:pymdownx.slugs.slugify {kwds: {case: lower}}

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            allow_inspection: false # The source is enough, so nothing has to be compiled.
            filters: ["!^_", "!^[A-Z_]+$"]
            heading_level: 3
            members_order: source
            separate_signature: true
            show_if_no_docstring: true
            show_root_full_path: false
            show_root_heading: true
            show_signature_annotations: true
            show_source: false
