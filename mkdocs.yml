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
      - All the documents: docs/README.md
  - Tutorial: docs/tutorial.md
  - Guides:
      - Making maps:
          - Connect a network: docs/networks.md
          - Smooth its output: docs/smoothing.md
          - Learn a model: docs/learning.md
          - Train from polygons: docs/polygons.md
          - Run nightly: docs/nightly.md
          - Compute marginals: docs/marginals.md
          - Label a region graph: docs/region-graphs.md
          - Work in Python: docs/python.md
      - Using a cluster:
          - Manage your jobs: docs/jobs.md
          - Watch a job: docs/watching.md
      - Operating a cluster:
          - Size a cluster: docs/sizing.md
          - Start and run it: docs/cluster.md
          - Use a launcher: deploy/README.md
          - Secure it: docs/security.md
          - Upgrade it: docs/upgrading.md
          - Recover it: docs/recovering.md
  - Explanations:
      - The method:
          - The dual and the proof: docs/method.md
          - The seam update: docs/seams.md
          - Coarse to fine: docs/coarse-to-fine.md
          - Learning: docs/how-learning-works.md
      - The cluster:
          - The five promises: docs/faults.md
          - Fair shares: docs/sharing.md
      - The project:
          - Performance: docs/performance.md
          - Architecture: ARCHITECTURE.md
          - The journal: journal/README.md
  - Reference:
      - Glossary: docs/glossary.md
      - Commands: docs/commands.md
      - Python API: docs/python-api.md
      - HTTP API: docs/http-api.md
      - Rasters: docs/rasters.md
      - Outputs: docs/outputs.md
      - Object stores: docs/stores.md
      - Limits: docs/limits.md
      - Grid models: docs/grids.md
      - Graph format: docs/graph-format.md
      - Promises and their tests: docs/guarantees.md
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
